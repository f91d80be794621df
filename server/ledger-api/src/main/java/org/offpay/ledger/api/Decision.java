package org.offpay.ledger.api;

import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;

/**
 * A shard's answer to a payment. Batches carry it packed in a {@code long} that is never {@link
 * #NONE}.
 *
 * @param signingKeyId the key that signs the verdict; 0 unless the decision is recorded
 * @param decidedAtMillis the shard's time of the decision; 0 unless the decision is recorded
 */
public record Decision(Outcome outcome, int signingKeyId, long decidedAtMillis) {
  /** The packed value that stands for no decision. */
  public static final long NONE = 0;

  /**
   * The answer to a possible copy for whose lookup the leader had no time. It cannot settle anew.
   */
  public static final long DEFERRED = 0xE;

  /** The length of a payment in a batch: the signed payment, then a 16-bit signing key id. */
  public static final int PAYMENT_LENGTH = PaymentLayout.SIGNED_LENGTH + Short.BYTES;

  private static final int KEY_ID_SHIFT = 4;
  private static final int TIME_SHIFT = KEY_ID_SHIFT + Short.SIZE;

  /** Packs a decision into 44 bits of time, 16 of key id and 4 of outcome. */
  public static long pack(Outcome outcome, int signingKeyId, long decidedAtMillis) {
    return (decidedAtMillis << TIME_SHIFT)
        | ((long) signingKeyId << KEY_ID_SHIFT)
        | outcome.getCode();
  }

  /** Packs an outcome that the shard does not record. */
  public static long pack(Outcome outcome) {
    return pack(outcome, 0, 0);
  }

  /** Reverses {@link #pack(Outcome, int, long)}. */
  public static Decision unpack(long packed) {
    return new Decision(
        Outcome.fromCode((int) (packed & 0xF)),
        (int) ((packed >>> KEY_ID_SHIFT) & 0xFFFF),
        packed >>> TIME_SHIFT);
  }

  /** Returns whether the shard stores this decision with its key id and time. */
  public boolean isRecorded() {
    return outcome == Outcome.SETTLED || outcome == Outcome.OVERSPEND;
  }
}
