package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.PaymentProof;
import org.offpay.wallet.store.StoreTransaction;

/** The payment records, and the indexes and totals that change with them. */
record PaymentHistory(StoreTransaction rows) {
  /** Stores a new payment, as unconfirmed if sent and as accepted if received. */
  void addPayment(Direction direction, PaymentProof proof, String payeeName, byte[] packet) {
    long number = Schema.PAYMENT_COUNT.find(rows).orElse(0L) + 1;
    PaymentState state =
        direction == Direction.SENT ? PaymentState.UNCONFIRMED : PaymentState.ACCEPTED;
    PaymentRecord record =
        new PaymentRecord(
            number,
            direction,
            proof.payment(),
            payeeName,
            proof.allowance().allowance().uploadDeadlineMillis(),
            state,
            packet,
            null);
    PaymentId id = record.computeId();
    Schema.PAYMENT_COUNT.put(rows, number);
    Schema.PAYMENTS_NEWEST_FIRST.put(rows, number, id);
    Schema.PAYMENTS_BY_REQUEST.put(rows, record.getPayment().requestId(), id);
    writeRecord(record);
  }

  PaymentRecord updatePayment(PaymentRecord previous, PaymentRecord updated) {
    addToTotals(previous, -previous.getPayment().amount());
    if (previous.state().isPending()) {
      Schema.PENDING_PAYMENTS.delete(rows, PacketDigest.compute(previous.packet()));
    }
    writeRecord(updated);
    return updated;
  }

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

  List<PaymentRecord> listPending() {
    return Schema.PENDING_PAYMENTS
        .scanAll(rows)
        .map(this::getPayment)
        .sorted(
            Comparator.comparingLong(PaymentRecord::uploadDeadlineMillis)
                .thenComparingLong(PaymentRecord::number))
        .collect(toList());
  }

  WalletSummary.Totals getTotals(Direction direction) {
    Table<PaymentState, Long> totals = selectTotals(direction);
    return new WalletSummary.Totals(
        getSum(totals, PaymentState.UNCONFIRMED) + getSum(totals, PaymentState.ACCEPTED),
        getSum(totals, PaymentState.SETTLED),
        getSum(totals, PaymentState.REJECTED));
  }

  /** Returns the sum of the pending and the rejected payments from {@code payer}. */
  long getUnsettledAmount(WalletId payer) {
    return getSum(Schema.UNSETTLED_BY_PAYER, payer);
  }

  private PaymentRecord getPayment(PaymentId id) {
    return Schema.PAYMENTS.get(rows, id);
  }

  private void writeRecord(PaymentRecord record) {
    PaymentId id = record.computeId();
    Schema.PAYMENTS.put(rows, id, record);
    if (record.state().isPending()) {
      Schema.PENDING_PAYMENTS.put(rows, PacketDigest.compute(record.packet()), id);
    }
    addToTotals(record, record.getPayment().amount());
  }

  private void addToTotals(PaymentRecord record, long change) {
    addToSum(selectTotals(record.direction()), record.state(), change);
    boolean isUnsettled = record.state().isPending() || record.state() == PaymentState.REJECTED;
    if (record.direction() == Direction.RECEIVED && isUnsettled) {
      addToSum(Schema.UNSETTLED_BY_PAYER, record.getPayment().payer(), change);
    }
  }

  private <K> void addToSum(Table<K, Long> sums, K key, long change) {
    long sum = Math.addExact(getSum(sums, key), change);
    if (sum == 0) {
      sums.delete(rows, key);
    } else {
      sums.put(rows, key, sum);
    }
  }

  private <K> long getSum(Table<K, Long> sums, K key) {
    return sums.find(rows, key).orElse(0L);
  }

  private static Table<PaymentState, Long> selectTotals(Direction direction) {
    return direction == Direction.SENT ? Schema.SENT_TOTALS : Schema.RECEIVED_TOTALS;
  }
}
