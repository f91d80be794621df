package org.offpay.ledger.api.command;

import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Moves {@code ceiling} from balance to escrow and assigns the next serial range. */
public record IssueAllowance(
    WalletId wallet,
    VerifiedAuthorization authorization,
    Parameters parameters,
    boolean outboxesFlushed)
    implements WalletDebit<AllowanceTerms> {
  public IssueAllowance {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("authorization", authorization);
    Limits.requirePresent("parameters", parameters);
  }

  @Override
  public IssueAllowance afterFlush() {
    return new IssueAllowance(wallet, authorization, parameters, true);
  }

  /**
   * The requested terms, after the gateway applied the policy. The lifetime counts from the shard's
   * time, the grace period from the expiry, and the retention from the upload deadline.
   */
  public record Parameters(
      byte[] allowanceId,
      byte[] payerKey,
      long ceiling,
      long maxPaymentAmount,
      int serialCount,
      long lifetimeMillis,
      long graceMillis,
      long retentionMillis,
      int signingKeyId) {
    public Parameters {
      Limits.requireLength("allowance_id", allowanceId, Limits.ALLOWANCE_ID_LENGTH);
      Limits.requireLength("payer_key", payerKey, Limits.PUBLIC_KEY_LENGTH);
      Limits.requireAmount("ceiling", ceiling);
      Limits.requireAmount("max_payment_amount", maxPaymentAmount);
      Limits.requireRange("serial_count", serialCount, 1, Limits.MAX_SERIAL_COUNT);
      Limits.requireRange("lifetime_ms", lifetimeMillis, 1, Limits.MAX_DURATION_MILLIS);
      Limits.requireRange("grace_ms", graceMillis, 0, Limits.MAX_DURATION_MILLIS);
      Limits.requireRange("retention_ms", retentionMillis, 0, Limits.MAX_DURATION_MILLIS);
      Limits.requireRange("signing_key_id", signingKeyId, 0, 0xFFFF);
    }
  }
}
