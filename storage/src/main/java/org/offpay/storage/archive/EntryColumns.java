package org.offpay.storage.archive;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Append-only index entries with a fixed number of fields. They are stored in small pages, because
 * growing one large array would stall the apply thread. One writer, lock-free readers.
 */
final class EntryColumns {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final AtomicInteger count = new AtomicInteger();
  private final int columnCount;

  /** A page holds its entries' first fields, then their second fields, and so on. */
  private final long[][] pages;

  EntryColumns(int columnCount, int maxCount) {
    this.columnCount = columnCount;
    pages = new long[(maxCount >>> PAGE_BITS) + 1][];
  }

  /** Returns the number of published entries, which never change. */
  int getCount() {
    return count.get();
  }

  /** {@code index} must be below a result of {@link #getCount} that happened before. */
  long getField(int index, int column) {
    return pages[index >>> PAGE_BITS][getOffset(index, column)];
  }

  /** Sets a field of the entry that follows the published ones. */
  void setNextField(int column, long value) {
    int index = count.getPlain();
    if (pages[index >>> PAGE_BITS] == null) {
      pages[index >>> PAGE_BITS] = new long[columnCount << PAGE_BITS];
    }
    pages[index >>> PAGE_BITS][getOffset(index, column)] = value;
  }

  /** Makes the next entry visible to readers. */
  void publishEntry() {
    count.lazySet(count.getPlain() + 1);
  }

  private static int getOffset(int index, int column) {
    return (column << PAGE_BITS) | (index & PAGE_MASK);
  }
}
