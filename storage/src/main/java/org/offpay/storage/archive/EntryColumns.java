package org.offpay.storage.archive;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Append-only index entries with a fixed number of fields. They are stored in pages, because
 * growing one large array would stall the apply thread. One writer, lock-free readers.
 */
final class EntryColumns {
  /**
   * A page fills one of the node's G1 regions of 4 MiB, so the collector never copies it and frees
   * it early. See journal/settlement-tier.md.
   */
  private static final int PAGE_FIELD_COUNT = ((4 << 20) - 64) / Long.BYTES;

  private final AtomicInteger count = new AtomicInteger();
  private final int columnCount;

  private final int pageLength;
  private final long[][] pages;

  EntryColumns(int columnCount, int maxCount) {
    this.columnCount = columnCount;
    pageLength = Math.min(PAGE_FIELD_COUNT, maxCount * columnCount);
    pages = new long[maxCount * columnCount / PAGE_FIELD_COUNT + 1][];
  }

  /** Returns the number of published entries, which never change. */
  int getCount() {
    return count.get();
  }

  /** {@code index} must be below a result of {@link #getCount} that happened before. */
  long getField(int index, int column) {
    int field = index * columnCount + column;
    return pages[field / PAGE_FIELD_COUNT][field % PAGE_FIELD_COUNT];
  }

  /** Sets a field of the entry that follows the published ones. */
  void setNextField(int column, long value) {
    int field = count.getPlain() * columnCount + column;
    int page = field / PAGE_FIELD_COUNT;
    if (pages[page] == null) {
      pages[page] = new long[pageLength];
    }
    pages[page][field % PAGE_FIELD_COUNT] = value;
  }

  /** Makes the next entry visible to readers. */
  void publishEntry() {
    count.lazySet(count.getPlain() + 1);
  }
}
