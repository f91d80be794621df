package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.store.RowStore;

/** A row that holds a running sum, with the cap that the sum may not exceed. */
record CappedTotal(RowStore rows, byte[] key, long total, long cap) {
  static CappedTotal read(RowStore rows, byte[] key, long cap) {
    Long total = Rows.read(rows, key, Long.class);
    return new CappedTotal(rows, key, total == null ? 0 : total, cap);
  }

  long getRemaining() {
    return cap - total;
  }

  void requireRemaining(long amount, String description) {
    if (amount > getRemaining()) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          description
              + " are capped at "
              + cap
              + " and total "
              + total
              + ", which leaves less than "
              + amount);
    }
  }

  /** Stores and returns the sum with {@code amount}. */
  long add(long amount) {
    rows.put(key, Cbor.encode(total + amount));
    return total + amount;
  }
}
