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
    // Most verdicts that a relay offers are other people's, so the signature is checked last.
    return new PaymentHistory(rows)
        .findBySubject(verdict.subject())
        .filter(record -> acceptsVerdict(record, verdict))
        .filter(record -> Schema.BANK_KEYS.get(rows).verifySignature(device.crypto(), verdict))
        .map(record -> storeVerdict(record, verdict));
  }

  void addKeys(Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    BankKeys known = Schema.BANK_KEYS.get(rows);
    BankKeys merged = known.addKeys(device.crypto(), certificates, revocations);
    if (merged.equals(known)) {
      return;
    }
    Schema.BANK_KEYS.put(rows, merged);
    if (!merged.getRevocations().equals(known.getRevocations())) {
      new BankClock(device.clock(), rows).discardObservedTimes();
    }
    reopenRevokedVerdicts();
  }

  /** A revocation may arrive before the new sealing key, so this runs after any change of keys. */
  void reopenRevokedVerdicts() {
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    if (!keys.getRevocations().isEmpty()) {
      discardRevokedVerdicts(keys);
      sealMissingPackets(keys);
    }
  }

  /** The rejection of a declined payment is no loss, and must not look like a claim. */
  private static boolean acceptsVerdict(PaymentRecord record, Verdict verdict) {
    Verdict known = record.verdict();
    return (verdict.isReceipt() || !record.isDeclined())
        && (known == null || (!isFinal(known) && isFinal(verdict)));
  }

  private static boolean isFinal(Verdict verdict) {
    return PaymentState.fromVerdict(verdict).isFinal();
  }

  private PaymentRecord storeVerdict(PaymentRecord record, Verdict verdict) {
    PaymentRecord updated = record.withVerdict(verdict);
    new BankClock(device.clock(), rows).observePastTime(verdict.decidedAtMillis());
    if (updated.state() == PaymentState.REJECTED && record.direction() == Direction.RECEIVED) {
      AllowanceId allowanceId = record.getPayment().allowanceId();
      Schema.RECEIVED_USAGE.put(
          rows, allowanceId, Schema.RECEIVED_USAGE.get(rows, allowanceId).withRejection());
    }
    return new PaymentHistory(rows)
        .putPayment(
            isFinal(verdict)
                ? updated.withPacket(new byte[0], record.uploadDeadlineMillis())
                : updated);
  }

  /** A stolen key can sign a verdict on a payment that never reached the bank. */
  private void discardRevokedVerdicts(BankKeys keys) {
    Schema.PAYMENTS
        .scanAll(rows)
        .filter(record -> hasRevokedVerdict(record, keys))
        .forEach(record -> new PaymentHistory(rows).putPayment(record.withVerdict(null)));
  }

  /** Seals the payments that have lost their verdict again, if a sealing key is available. */
  private void sealMissingPackets(BankKeys keys) {
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    Optional<KeyCertificate> sealingKey = keys.findCurrentKey(KeyPurpose.SEALING, nowMillis);
    if (!sealingKey.isPresent()) {
      return;
    }
    PacketSealer sealer = new PacketSealer(device.crypto(), keys.getBankId(), sealingKey.get());
    Schema.PAYMENTS
        .scanAll(rows)
        .filter(record -> needsPacket(record, nowMillis))
        .forEach(record -> sealPayment(record, sealer));
  }

  private void sealPayment(PaymentRecord record, PacketSealer sealer) {
    long deadlineMillis = record.uploadDeadlineMillis();
    byte[] packet =
        sealer.sealPayment(
            record.signedPayment(), deadlineMillis, SecretBytes.generate(device.random()));
    new PaymentHistory(rows).putPayment(record.withPacket(packet, deadlineMillis));
  }

  /**
   * Old payments on the statement are exempt, or a revocation would upload every phone's history.
   */
  private static boolean needsPacket(PaymentRecord record, long nowMillis) {
    return record.verdict() == null
        && record.packet().length == 0
        && !record.isDeclined()
        && !(record.onStatement() && nowMillis > record.uploadDeadlineMillis());
  }

  private static boolean hasRevokedVerdict(PaymentRecord record, BankKeys keys) {
    Verdict verdict = record.verdict();
    return verdict != null && keys.isRevoked(KeyPurpose.SIGNING, verdict.signingKeyId());
  }
}
