package org.offpay.storage.archive;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Append-only index entries, one primitive array per field. One writer, lock-free readers. */
final class EntryColumns {
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_TOTAL_GROWTH = 1024;

  /**
   * Longer columns are allocated ahead, by another thread. On a virtual machine, the page faults of
   * new memory would stop the writer for hundreds of milliseconds.
   */
  private static final int MAX_INLINE_CAPACITY = 1 << 16;

  /** The published entries, which never change. The columns may be longer than {@code count}. */
  record Prefix(int count, long[][] columns) {}

  private final AtomicInteger count = new AtomicInteger();
  private final int maxCount;
  private volatile long[][] columns;
  private @Nullable CompletableFuture<long[][]> nextColumns;

  EntryColumns(int columnCount, int maxCount) {
    this.maxCount = maxCount;
    columns = new long[columnCount][maxCount / MAX_TOTAL_GROWTH + 1];
  }

  int getCount() {
    return count.get();
  }

  /** Returns the columns, in which the writer sets index {@link #getCount}. */
  long[][] reserveEntry() {
    long[][] current = columns;
    int freeCount = current[0].length - count.getPlain();
    if (freeCount == 0) {
      return growColumns();
    }
    if (freeCount == current[0].length / 4) {
      prepareGrowth();
    }
    return current;
  }

  /** Makes the reserved entry visible to readers. */
  void publishEntry() {
    count.lazySet(count.getPlain() + 1);
  }

  Prefix getPrefix() {
    // The count is read first, so that the columns hold at least that many entries.
    return new Prefix(count.get(), columns);
  }

  private void prepareGrowth() {
    if (getNextCapacity() > Math.max(MAX_INLINE_CAPACITY, columns[0].length)) {
      nextColumns =
          CompletableFuture.supplyAsync(
              this::allocateNextColumns, task -> new Thread(task, "index-growth").start());
    }
  }

  private long[][] growColumns() {
    long[][] grown = nextColumns == null ? allocateNextColumns() : nextColumns.join();
    nextColumns = null;
    for (int field = 0; field < grown.length; field++) {
      System.arraycopy(columns[field], 0, grown[field], 0, count.getPlain());
    }
    columns = grown;
    return grown;
  }

  private long[][] allocateNextColumns() {
    return new long[columns.length][getNextCapacity()];
  }

  private int getNextCapacity() {
    return Math.min(maxCount, GROWTH_FACTOR * columns[0].length);
  }
}
