package org.offpay.wallet;

import java.util.Collection;
import java.util.Optional;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Applies the bank's verdicts and key statements, from any source, within one store transaction.
 */
record Settlement(Device device, StoreTransaction rows) {
  /** Returns the payment that {@code verdict} changed, if it is valid, relevant and new. */
  Optional<PaymentRecord> applyVerdict(Verdict verdict) {
    PaymentState state = PaymentState.fromVerdict(verdict);
    // Most verdicts that a relay offers are other people's, so the signature is checked last.
    return new PaymentHistory(rows)
        .findBySubject(verdict.subject())
        .filter(record -> !record.state().isFinal() && record.state() != state)
        .filter(record -> Schema.BANK_KEYS.get(rows).verifySignature(device.crypto(), verdict))
        .map(record -> storeVerdict(record, state, verdict));
  }

  void addKeys(Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    BankKeys known = Schema.BANK_KEYS.get(rows);
    BankKeys merged = known.addKeys(device.crypto(), certificates, revocations);
    if (merged.equals(known)) {
      return;
    }
    Schema.BANK_KEYS.put(rows, merged);
    if (!merged.getRevocations().equals(known.getRevocations())) {
      reopenRevokedVerdicts(merged);
    }
  }

  private PaymentRecord storeVerdict(PaymentRecord record, PaymentState state, Verdict verdict) {
    new BankClock(device.clock(), rows).observePastTime(verdict.decidedAtMillis());
    if (state == PaymentState.REJECTED && record.direction() == Direction.RECEIVED) {
      AllowanceId allowanceId = record.getPayment().allowanceId();
      Schema.RECEIVED_USAGE.put(
          rows, allowanceId, Schema.RECEIVED_USAGE.get(rows, allowanceId).withRejection());
    }
    byte[] packet = state.isFinal() ? new byte[0] : record.packet();
    return new PaymentHistory(rows)
        .updatePayment(record, record.withProgress(state, packet, verdict));
  }

  /**
   * A stolen key can sign a verdict on a payment that never reached the bank. So the payee seals
   * and uploads such payments again, as long as they can still settle.
   */
  private void reopenRevokedVerdicts(BankKeys keys) {
    BankClock clock = new BankClock(device.clock(), rows);
    clock.discardObservedTimes();
    long nowMillis = clock.estimateTimeMillis();
    Optional<KeyCertificate> sealingKey = keys.findCurrentKey(KeyPurpose.SEALING, nowMillis);
    if (!sealingKey.isPresent()) {
      return;
    }
    PacketSealer sealer = new PacketSealer(device.crypto(), keys.getBankId(), sealingKey.get());
    Schema.PAYMENTS
        .scanAll(rows)
        .filter(
            record ->
                record.direction() == Direction.RECEIVED
                    && nowMillis <= record.uploadDeadlineMillis()
                    && hasRevokedVerdict(record, keys))
        .forEach(record -> reopenPayment(record, sealer));
  }

  private void reopenPayment(PaymentRecord record, PacketSealer sealer) {
    byte[] packet =
        sealer.sealPayment(
            record.signedPayment(),
            record.uploadDeadlineMillis(),
            SecretBytes.generate(device.random()));
    new PaymentHistory(rows)
        .updatePayment(record, record.withProgress(PaymentState.ACCEPTED, packet, null));
  }

  private static boolean hasRevokedVerdict(PaymentRecord record, BankKeys keys) {
    Verdict verdict = record.verdict();
    return verdict != null && keys.isRevoked(KeyPurpose.SIGNING, verdict.signingKeyId());
  }
}
