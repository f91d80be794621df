package org.offpay.wallet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.offpay.api.Problem;
import org.offpay.api.wallet.Decline;

/**
 * What one synchronization did.
 *
 * @param decidedPayments the payments that got a verdict or a refund, or that the statement
 *     revealed
 * @param refundRefusals why the bank refused refunds that are due; the next synchronization retries
 * @param deviceDeclines the settled payments that devices without the right to refund have
 *     declined. The primary device must show them, and refund each if its user agrees.
 */
public record SyncResult(
    List<PaymentRecord> decidedPayments,
    ResumedWrite resumedWrite,
    List<Problem> refundRefusals,
    List<Decline> deviceDeclines) {
  /** Keeps only the last record of each payment. */
  public SyncResult {
    Map<Long, PaymentRecord> latestByNumber = new LinkedHashMap<>();
    decidedPayments.forEach(record -> latestByNumber.put(record.number(), record));
    decidedPayments = new ArrayList<>(latestByNumber.values());
  }

  /** The result of a load or refund that a crash or a network failure had left unanswered. */
  public enum ResumedWrite {
    NONE,
    COMPLETED,
    REFUSED,
    /** The bank has no capacity for the load. The next synchronization sends it again. */
    POSTPONED
  }
}
