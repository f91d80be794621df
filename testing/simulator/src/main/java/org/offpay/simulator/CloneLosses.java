package org.offpay.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.wallet.Direction;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;

/** Counts what sellers lost to cloned wallets, and what the deny list spared them. */
record CloneLosses(Metrics metrics) {
  /**
   * {@code records} are those of one phone, from both copies of its wallet if it {@code isCloned}.
   */
  void countPayments(List<PaymentRecord> records, boolean isCloned) {
    Map<Long, PaymentRecord> sentBySerial = new HashMap<>();
    for (PaymentRecord record : records) {
      if (record.direction() == Direction.SENT) {
        countDenial(record, isCloned);
        PaymentRecord other = sentBySerial.put(record.getPayment().serial(), record);
        if (other != null) {
          countDoubleSpend(record, other);
        }
      } else if (record.state() == PaymentState.REJECTED) {
        metrics.addToCounter(Counter.REJECTED_AMOUNT, record.getPayment().amount());
      }
    }
  }

  private void countDenial(PaymentRecord record, boolean isCloned) {
    if (isDenied(record)) {
      metrics.incrementCounter(Counter.DENIED_SALES);
      metrics.addToCounter(Counter.DENIED_HONEST_SALES, isCloned ? 0 : 1);
    }
  }

  /**
   * Without the list, the bank would have rejected whichever came second, so the estimate is the
   * mean.
   */
  private void countDoubleSpend(PaymentRecord first, PaymentRecord second) {
    boolean passesOtherChecks =
        Stream.of(first, second).allMatch(record -> isDenied(record) || !record.isDeclined());
    if (passesOtherChecks
        && (isDenied(first) || isDenied(second))
        && !getSeller(first).equals(getSeller(second))) {
      metrics.addToCounter(
          Counter.AVOIDED_LOSS_AMOUNT,
          (first.getPayment().amount() + second.getPayment().amount()) / 2);
    }
  }

  private static DeviceId getSeller(PaymentRecord record) {
    return record.getPayment().requestId().getDeviceId();
  }

  private static boolean isDenied(PaymentRecord record) {
    return record.acceptanceStatus() == AcceptanceStatus.ALLOWANCE_DENIED;
  }
}
