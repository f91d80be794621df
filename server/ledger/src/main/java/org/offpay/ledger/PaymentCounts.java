package org.offpay.ledger;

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

  void countFraud(Outcome outcome) {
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
