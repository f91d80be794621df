package org.offpay.simulator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.offpay.protocol.PaymentId;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;

/**
 * A phone's payments, each once. A copy of a cloned wallet learns the other's settled payments from
 * the statement, so both may list one.
 *
 * @param duplicateAmount the sum of the payments that two copies list
 * @param isConsistent whether each of those is settled in both copies, with no differing verdicts
 */
record MergedPayments(List<PaymentRecord> records, long duplicateAmount, boolean isConsistent) {
  static MergedPayments mergeRecords(List<PaymentRecord> allRecords) {
    Map<PaymentId, PaymentRecord> recordsById = new LinkedHashMap<>();
    long duplicateAmount = 0;
    boolean isConsistent = true;
    for (PaymentRecord record : allRecords) {
      PaymentRecord other = recordsById.putIfAbsent(record.computeId(), record);
      if (other != null) {
        duplicateAmount += record.getPayment().amount();
        isConsistent &= isSameSettlement(record, other);
        if (other.verdict() == null || record.acceptanceStatus() != null) {
          recordsById.put(record.computeId(), record);
        }
      }
    }
    return new MergedPayments(List.copyOf(recordsById.values()), duplicateAmount, isConsistent);
  }

  private static boolean isSameSettlement(PaymentRecord first, PaymentRecord second) {
    return isSettled(first)
        && isSettled(second)
        && (first.verdict() == null
            || second.verdict() == null
            || first.verdict().equals(second.verdict()));
  }

  private static boolean isSettled(PaymentRecord record) {
    return record.state() == PaymentState.SETTLED
        && (record.verdict() == null || record.verdict().isReceipt());
  }
}
