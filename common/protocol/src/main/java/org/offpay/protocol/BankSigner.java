package org.offpay.protocol;

import java.util.Collection;
import org.offpay.protocol.crypto.SigningKey;

/** Signs the bank's messages with one online Ed25519 key. Equal arguments give equal bytes. */
public record BankSigner(BankId bankId, int keyId, SigningKey key) {
  /** Signs a verdict. {@code decidedAtMillis} is 0 unless the shard recorded the decision. */
  public Verdict signVerdict(VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    byte[] body = Verdict.encodeBody(subject, outcome, decidedAtMillis, keyId);
    return new Verdict(
        subject,
        outcome,
        decidedAtMillis,
        keyId,
        Signature.create(key, Domain.VERDICT, bankId, body));
  }

  public SignedAllowance signAllowance(Allowance allowance) {
    byte[] body = SignedAllowance.encodeBody(allowance, keyId);
    return new SignedAllowance(
        allowance, keyId, Signature.create(key, Domain.ALLOWANCE, bankId, body));
  }

  public TicketCertificate signTicketCertificate(
      Allowance allowance, int sealingKeyId, TicketHash root) {
    byte[] body = TicketCertificate.encodeBody(allowance, sealingKeyId, root, keyId);
    return new TicketCertificate(
        allowance,
        sealingKeyId,
        root,
        keyId,
        Signature.create(key, Domain.TICKET_CERTIFICATE, bankId, body));
  }

  /** Signs the list of at most {@link DenyList#MAX_ENTRY_COUNT} {@code allowanceIds}. */
  public DenyList signDenyList(long issuedAtMillis, Collection<AllowanceId> allowanceIds) {
    long[] fingerprints =
        allowanceIds.stream()
            .mapToLong(id -> DenyList.computeFingerprint(bankId, id))
            .sorted()
            .distinct()
            .toArray();
    byte[] body = DenyList.encodeBody(issuedAtMillis, fingerprints, keyId);
    return new DenyList(
        issuedAtMillis, fingerprints, keyId, Signature.create(key, Domain.DENY_LIST, bankId, body));
  }

  public PayeeCertificate signPayeeCertificate(
      PayeeAddress address, WalletKey payeeKey, String displayName) {
    byte[] body = PayeeCertificate.encodeBody(address, payeeKey, displayName, keyId);
    return new PayeeCertificate(
        address,
        payeeKey,
        displayName,
        keyId,
        Signature.create(key, Domain.PAYEE_CERTIFICATE, bankId, body));
  }
}
