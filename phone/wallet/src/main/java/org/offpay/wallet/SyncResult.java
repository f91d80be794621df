package org.offpay.wallet;

import java.util.List;

/**
 * What one synchronization did.
 *
 * @param decidedPayments the payments that got a verdict
 */
public record SyncResult(List<PaymentRecord> decidedPayments, ResumedWrite resumedWrite) {
  /** The result of a load or refund that a crash or a network failure had left unanswered. */
  public enum ResumedWrite {
    NONE,
    COMPLETED,
    REFUSED
  }
}
