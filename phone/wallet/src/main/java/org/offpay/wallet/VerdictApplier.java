package org.offpay.wallet;

import java.util.Collection;
import java.util.Optional;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Applies the bank's verdicts and key statements, from any source, within one store transaction.
 */
record VerdictApplier(Device device, StoreTransaction rows) {
  /** Returns the payment that {@code verdict} changed, if it is valid, relevant and new. */
  Optional<PaymentRecord> applyVerdict(Verdict verdict) {
    Optional<PaymentRecord> own = new PaymentHistory(rows).findBySubject(verdict.subject());
    if (!own.isPresent()) {
      return own;
    }
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    if (!RestoreEpoch.isInDoubt(keys, verdict)) {
      return applyCurrentVerdict(verdict);
    }
    // Only the bank can tell whether a restore has kept it. Until then a receipt is mere evidence.
    own.filter(record -> verdict.isReceipt() && record.state() != PaymentState.SETTLED)
        .filter(record -> keys.verifySignature(device.crypto(), verdict))
        .ifPresent(record -> new ClaimStore(rows).addReceipt(record, verdict));
    return Optional.empty();
  }

  /** Like {@link #applyVerdict}, for a verdict that a gateway has just returned. */
  Optional<PaymentRecord> applyCurrentVerdict(Verdict verdict) {
    // Most verdicts that a relay offers are other people's, so the signature is checked last.
    return new PaymentHistory(rows)
        .findBySubject(verdict.subject())
        .filter(record -> acceptsVerdict(record, verdict))
        .filter(record -> Schema.BANK_KEYS.get(rows).verifySignature(device.crypto(), verdict))
        .map(
            record ->
                isRefusedTicket(record, verdict)
                    ? replacePacket(record)
                    : storeVerdict(record, verdict));
  }

  void addKeys(Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    BankKeys known = Schema.BANK_KEYS.get(rows);
    BankKeys merged = known.addKeys(device.crypto(), certificates, revocations);
    if (merged.equals(known)) {
      return;
    }
    new EpochRollback(rows).markStoredEpochsApplied();
    Schema.BANK_KEYS.put(rows, merged);
    if (!merged.getRevocations().equals(known.getRevocations())) {
      new BankClock(device.clock(), rows).discardObservedTimes();
    }
    reopenVoidVerdicts();
  }

  /**
   * Reopens the payments whose verdicts a revocation or a restore voids. Either may arrive before
   * the new sealing key, so this runs after any change of keys.
   */
  void reopenVoidVerdicts() {
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    new EpochRollback(rows).applyNewEpochs();
    if (!keys.getRevocations().isEmpty() || !RestoreEpoch.listEpochs(keys).isEmpty()) {
      discardRevokedVerdicts(keys);
      sealMissingPackets();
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

  private static boolean isRefusedTicket(PaymentRecord record, Verdict verdict) {
    PacketHeader header = PacketHeader.tryParse(record.packet());
    return verdict.outcome() == Outcome.TAMPERED && header != null && header.hasTicket();
  }

  private PaymentRecord storeVerdict(PaymentRecord record, Verdict verdict) {
    PaymentRecord updated = record.withVerdict(verdict);
    new ClaimStore(rows).recordVerdict(record, verdict);
    if (verdict.outcome() == Outcome.FORGED) {
      new EpochRollback(rows).stopSpending(record.getPayment().allowanceId());
    }
    new BankClock(device.clock(), rows).observePastTime(verdict.decidedAtMillis());
    if (updated.state() == PaymentState.REJECTED && record.direction() == Direction.RECEIVED) {
      AllowanceId allowanceId = record.getPayment().allowanceId();
      // A payment that is known only from the statement has no usage row.
      ReceivedUsage usage =
          Schema.RECEIVED_USAGE.find(rows, allowanceId).orElse(ReceivedUsage.NONE);
      Schema.RECEIVED_USAGE.put(rows, allowanceId, usage.withRejection());
    }
    return new PaymentHistory(rows)
        .putPayment(
            isFinal(verdict)
                ? updated.withPacket(new byte[0], record.uploadDeadlineMillis())
                : updated);
  }

  /** A stolen key can sign a verdict on a payment that never reached the bank. */
  private void discardRevokedVerdicts(BankKeys keys) {
    new PaymentHistory(rows)
        .scanPayments()
        .filter(record -> hasRevokedVerdict(record, keys))
        .forEach(record -> new PaymentHistory(rows).putPayment(record.withVerdict(null)));
  }

  /** Seals the payments that have lost their verdict again, if a sealing key is available. */
  private void sealMissingPackets() {
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    new PaymentHistory(rows)
        .scanPayments()
        .filter(record -> needsPacket(record, nowMillis))
        .forEach(this::replacePacket);
  }

  /** Seals the payment with HPKE. Without a sealing key, it has no packet until one arrives. */
  private PaymentRecord replacePacket(PaymentRecord record) {
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    long deadlineMillis = record.uploadDeadlineMillis();
    byte[] packet =
        keys.findCurrentKey(
                KeyPurpose.SEALING, new BankClock(device.clock(), rows).estimateTimeMillis())
            .map(
                key ->
                    new PacketSealer(device.crypto(), keys.getBankId(), key)
                        .sealPayment(
                            record.signedPayment(),
                            // Relays would drop a packet with the unknown deadline 0 at once.
                            deadlineMillis == 0 ? key.notAfterMillis() : deadlineMillis,
                            SecretBytes.generate(device.random())))
            .orElse(new byte[0]);
    return new PaymentHistory(rows).putPayment(record.withPacket(packet, deadlineMillis));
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
