package org.offpay.storage.archive;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** Append-only index entries, one primitive array per field. One writer, lock-free readers. */
final class EntryColumns {
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_TOTAL_GROWTH = 1024;

  /** The published entries, which never change. The columns may be longer than {@code count}. */
  record Prefix(int count, long[][] columns) {}

  private final AtomicInteger count = new AtomicInteger();
  private final int maxCount;
  private volatile long[][] columns;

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
    if (count.getPlain() == current[0].length) {
      int capacity = Math.min(maxCount, GROWTH_FACTOR * current[0].length);
      current =
          Arrays.stream(current)
              .map(column -> Arrays.copyOf(column, capacity))
              .toArray(long[][]::new);
      columns = current;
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
}
