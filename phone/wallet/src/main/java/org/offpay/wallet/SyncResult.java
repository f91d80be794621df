package org.offpay.wallet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Problem;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Decline;

/**
 * What one synchronization did.
 *
 * @param decidedPayments the payments that got a verdict or a refund, or that the statement
 *     revealed
 * @param refundRefusals why the bank refused refunds that are due; the next synchronization retries
 * @param deviceDeclines the settled payments that devices without the right to refund have
 *     declined. The primary device must show them, and refund each if its user agrees.
 * @param balance the balance after a top-up, before the return of any remainder that it has taken
 *     over; null if none was read
 */
public record SyncResult(
    List<PaymentRecord> decidedPayments,
    ResumedWrite resumedWrite,
    List<Problem> refundRefusals,
    List<Decline> deviceDeclines,
    @Nullable Balance balance) {
  /** Keeps only the last record of each payment. */
  public SyncResult {
    Map<Long, PaymentRecord> latestByNumber = new LinkedHashMap<>();
    decidedPayments.forEach(record -> latestByNumber.put(record.number(), record));
    decidedPayments = new ArrayList<>(latestByNumber.values());
  }

  public SyncResult(
      List<PaymentRecord> decidedPayments,
      ResumedWrite resumedWrite,
      List<Problem> refundRefusals,
      List<Decline> deviceDeclines) {
    this(decidedPayments, resumedWrite, refundRefusals, deviceDeclines, null);
  }

  /** The result of a top-up, or of a load or refund that a failure had left unanswered. */
  public enum ResumedWrite {
    NONE,
    COMPLETED,
    REFUSED,
    /** The bank has no capacity for the load. The next synchronization sends it again. */
    POSTPONED
  }
}
