package org.offpay.ledger.store;

import org.jspecify.annotations.Nullable;

/**
 * Sorted rows. Keys compare as unsigned bytes; their first byte names a table and is below 0x40, so
 * a store may keep its own rows above that. Callers do not modify the arrays that they receive.
 */
public interface RowReader {
  /** Returns the value of {@code key}, or null. */
  byte @Nullable [] get(byte[] key);

  /** Visits the rows with {@code fromKey <= key < toKey} in order. */
  void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor);

  /** Receives the rows of a scan. It may read other rows, but does not write. */
  @FunctionalInterface
  interface RowVisitor {
    /** Returns false to end the scan. */
    boolean visit(byte[] key, byte[] value);
  }
}
