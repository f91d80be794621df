package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Outcome;

/** Counts a shard's unloads and distinct frauds, for monitoring. No decision reads them. */
record PaymentCounts(RowStore rows, ShardFormat format) {
  private static final int UNLOADS = 0;
  private static final int SERIAL_CONFLICTS = 1;
  private static final int OVERSPENDS = 2;

  void countUnload() {
    incrementCount(UNLOADS);
  }

  long readLatestFraudMillis() {
    return requireNonNullElse(Rows.read(rows, Table.LATEST_FRAUD_TIME.createKey(), Long.class), 0L);
  }

  void countFraud(Outcome outcome, long timeMillis) {
    if (format.isAtLeast(EntryFormat.V6)) {
      rows.put(Table.LATEST_FRAUD_TIME.createKey(), Cbor.encode(timeMillis));
    }
    incrementCount(outcome == Outcome.OVERSPEND ? OVERSPENDS : SERIAL_CONFLICTS);
  }

  /** {@code paymentCount} includes the unloads. */
  ReadPaymentCounts.Result readCounts(long paymentCount) {
    return new ReadPaymentCounts.Result(
        paymentCount - readCount(UNLOADS).total(),
        readCount(SERIAL_CONFLICTS).total(),
        readCount(OVERSPENDS).total());
  }

  private void incrementCount(int kind) {
    if (format.isAtLeast(EntryFormat.V5)) {
      readCount(kind).add(1);
    }
  }

  private CappedTotal readCount(int kind) {
    return CappedTotal.read(rows, Table.PAYMENT_COUNT.createKey(kind), Long.MAX_VALUE);
  }
}
