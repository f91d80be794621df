package org.offpay.wallet;

import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;

/** What this wallet knows about a payment. */
public enum PaymentState {
  /** Sent and not acknowledged. It may still settle, and cannot be cancelled. */
  UNCONFIRMED(1),
  /** The payee has verified and stored it. */
  ACCEPTED(2),
  /** The payee refused it, and neither side uploads it. If a copy settles, the payee refunds it. */
  DECLINED(3),
  /** The wallet holds the bank's receipt, or has found the payment on its statement. */
  SETTLED(4),
  /** The wallet holds the bank's rejection. */
  REJECTED(5),
  /** The bank no longer has its record or cannot open its packet. */
  UNRESOLVED(6);

  private final int code;

  PaymentState(int code) {
    this.code = code;
  }

  /** Returns whether the payment waits for the bank's decision. */
  public boolean isPending() {
    return this == UNCONFIRMED || this == ACCEPTED;
  }

  static PaymentState fromVerdict(Verdict verdict) {
    if (verdict.subject() instanceof PacketDigest || verdict.outcome() == Outcome.RETIRED) {
      return UNRESOLVED;
    }
    return verdict.isReceipt() ? SETTLED : REJECTED;
  }

  boolean isFinal() {
    return this == SETTLED || this == REJECTED;
  }

  int getCode() {
    return code;
  }
}
