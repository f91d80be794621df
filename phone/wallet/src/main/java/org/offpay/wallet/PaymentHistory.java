package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.store.StoreTransaction;

/** The payment records, and the indexes and totals that change with them. */
record PaymentHistory(StoreTransaction rows) {
  private static final int SCAN_PAGE_SIZE = 1000;

  /** Returns a record with the next number and no facts, for {@link #putPayment}. */
  PaymentRecord createRecord(Direction direction, SignedPayment payment, String payeeName) {
    long number = Schema.PAYMENT_COUNT.find(rows).orElse(0L) + 1;
    String name = DisplayNames.sanitize(payeeName);
    return new PaymentRecord(
        number, direction, payment, name, 0, null, new byte[0], null, false, 0);
  }

  /** Stores a new or changed record, and returns it. */
  PaymentRecord putPayment(PaymentRecord record) {
    PaymentId id = record.computeId();
    Optional<PaymentRecord> previous = Schema.PAYMENTS.find(rows, id);
    if (previous.isPresent()) {
      removeFromIndexes(id, previous.get());
    } else {
      Schema.PAYMENT_COUNT.put(rows, record.number());
      Schema.PAYMENTS_NEWEST_FIRST.put(rows, record.number(), id);
    }
    Schema.PAYMENTS.put(rows, id, record);
    addToIndexes(id, record);
    return record;
  }

  /** Returns the payment that this wallet sent or accepted for a request. */
  Optional<PaymentRecord> findByRequest(RequestId requestId) {
    return Schema.PAYMENTS_BY_REQUEST.find(rows, requestId).map(this::getPayment);
  }

  Optional<PaymentRecord> findBySubject(VerdictSubject subject) {
    return subject instanceof PacketDigest digest
        ? Schema.PENDING_PAYMENTS.find(rows, digest).map(this::getPayment)
        : Schema.PAYMENTS.find(rows, (PaymentId) subject);
  }

  List<PaymentRecord> listNewestFirst(long maxNumber, int limit) {
    return Schema.PAYMENTS_NEWEST_FIRST
        .scanFrom(rows, maxNumber, limit)
        .map(this::getPayment)
        .collect(toList());
  }

  /** Returns all records, and holds one page of them in memory at a time. */
  Stream<PaymentRecord> scanPayments() {
    long count = Schema.PAYMENT_COUNT.find(rows).orElse(0L);
    return LongStream.range(0, (count + SCAN_PAGE_SIZE - 1) / SCAN_PAGE_SIZE)
        .boxed()
        .flatMap(page -> listNewestFirst(count - page * SCAN_PAGE_SIZE, SCAN_PAGE_SIZE).stream());
  }

  List<PaymentRecord> listPending() {
    return Schema.PENDING_PAYMENTS
        .scanAll(rows)
        .map(this::getPayment)
        .sorted(
            Comparator.comparingLong(PaymentRecord::uploadDeadlineMillis)
                .thenComparingLong(PaymentRecord::number))
        .collect(toList());
  }

  /** Returns the received payments that have a refund due. */
  List<PaymentRecord> listDueRefunds() {
    return Schema.DUE_REFUNDS.scanAll(rows).map(this::getPayment).collect(toList());
  }

  List<PaymentRecord> listReturnable() {
    return Schema.RETURNABLE_PAYMENTS.scanAll(rows).map(this::getPayment).collect(toList());
  }

  /** Brings the sums of a store of version 2 up to date. */
  void upgradeSums() {
    scanPayments()
        .filter(record -> record.direction() == Direction.RECEIVED)
        .forEach(
            record -> {
              Payment payment = record.getPayment();
              if (isExpired(record)) {
                addToSum(Schema.UNSETTLED_BY_PAYER, payment.payer(), -payment.amount());
              }
              addToUnacceptedSums(record, payment.amount());
            });
  }

  WalletSummary.Totals getTotals(Direction direction) {
    WalletTable<PaymentState, Long> totals = selectTotals(direction);
    return new WalletSummary.Totals(
        getSum(totals, PaymentState.UNCONFIRMED) + getSum(totals, PaymentState.ACCEPTED),
        getSum(totals, PaymentState.SETTLED),
        getSum(totals, PaymentState.REJECTED),
        getSum(totals, PaymentState.DECLINED),
        getSum(Schema.REFUNDED_TOTALS, direction),
        getSum(Schema.REFUND_DUE_TOTALS, direction));
  }

  /**
   * Returns the sum of the pending and the rejected payments from {@code payer}, unless expired.
   */
  long getUnsettledAmount(WalletId payer) {
    return getSum(Schema.UNSETTLED_BY_PAYER, payer);
  }

  /**
   * Returns whether an unscanned or declined payment has settled under {@code payment}'s serial.
   */
  boolean isSerialSettled(Payment payment) {
    return getSum(Schema.UNACCEPTED_BY_SERIAL, payment) > 0;
  }

  /**
   * Returns the sum of the unscanned and declined payments that have settled under an allowance.
   */
  long getUnacceptedAmount(AllowanceId allowanceId) {
    return getSum(Schema.UNACCEPTED_BY_ALLOWANCE, allowanceId);
  }

  private PaymentRecord getPayment(PaymentId id) {
    return Schema.PAYMENTS.get(rows, id);
  }

  private void addToIndexes(PaymentId id, PaymentRecord record) {
    boolean isReceived = record.direction() == Direction.RECEIVED;
    if (!isReceived || record.acceptanceStatus() == AcceptanceStatus.ACCEPTED) {
      Schema.PAYMENTS_BY_REQUEST.put(rows, record.getPayment().requestId(), id);
    }
    if (record.awaitsVerdict()) {
      Schema.PENDING_PAYMENTS.put(rows, PacketDigest.compute(record.packet()), id);
    }
    if (isReceived && record.getRefundDue() > 0) {
      Schema.DUE_REFUNDS.put(rows, id, id);
    }
    if (record.isReturnable()) {
      Schema.RETURNABLE_PAYMENTS.put(rows, id, id);
    }
    addToTotals(record, 1);
  }

  private void removeFromIndexes(PaymentId id, PaymentRecord record) {
    if (record.awaitsVerdict()) {
      Schema.PENDING_PAYMENTS.delete(rows, PacketDigest.compute(record.packet()));
    }
    if (record.getRefundDue() > 0) {
      Schema.DUE_REFUNDS.delete(rows, id);
    }
    if (record.isReturnable()) {
      Schema.RETURNABLE_PAYMENTS.delete(rows, id);
    }
    addToTotals(record, -1);
  }

  private void addToTotals(PaymentRecord record, int sign) {
    if (record.direction() == Direction.UNLOADED) {
      return;
    }
    long change = sign * record.getPayment().amount();
    addToSum(selectTotals(record.direction()), record.state(), change);
    addToSum(Schema.REFUNDED_TOTALS, record.direction(), sign * record.refundedAmount());
    addToSum(Schema.REFUND_DUE_TOTALS, record.direction(), sign * record.getRefundDue());
    boolean isUnsettled = record.state().isPending() || record.state() == PaymentState.REJECTED;
    if (record.direction() == Direction.RECEIVED && isUnsettled && !isExpired(record)) {
      addToSum(Schema.UNSETTLED_BY_PAYER, record.getPayment().payer(), change);
    }
    addToUnacceptedSums(record, change);
  }

  private void addToUnacceptedSums(PaymentRecord record, long change) {
    if (record.isUnscanned()
        || (record.direction() == Direction.RECEIVED
            && record.isDeclined()
            && record.state() != PaymentState.DECLINED)) {
      addToSum(Schema.UNACCEPTED_BY_SERIAL, record.getPayment(), change);
      addToSum(Schema.UNACCEPTED_BY_ALLOWANCE, record.getPayment().allowanceId(), change);
    }
  }

  /** A payment that reached the bank too late says nothing about its payer. */
  private static boolean isExpired(PaymentRecord record) {
    Verdict verdict = record.verdict();
    return record.state() == PaymentState.REJECTED
        && verdict != null
        && verdict.outcome() == Outcome.EXPIRED;
  }

  private <K> void addToSum(WalletTable<K, Long> sums, K key, long change) {
    if (change == 0) {
      return;
    }
    long sum = Math.addExact(getSum(sums, key), change);
    if (sum == 0) {
      sums.delete(rows, key);
    } else {
      sums.put(rows, key, sum);
    }
  }

  private <K> long getSum(WalletTable<K, Long> sums, K key) {
    return sums.find(rows, key).orElse(0L);
  }

  private static WalletTable<PaymentState, Long> selectTotals(Direction direction) {
    return direction == Direction.SENT ? Schema.SENT_TOTALS : Schema.RECEIVED_TOTALS;
  }
}
