package org.offpay.ledger;

import java.util.List;
import java.util.stream.LongStream;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowReader;

/**
 * Divides the archive into runs in which the records' times never decrease. A run ends when a
 * correction of the clocks moves the shard's time back. The first starts with entry format 5; the
 * order of the records before it is unknown.
 */
record TimeRuns(List<Start> starts) {
  /** {@code previousMillis} is the shard's time at the end of the records before {@code index}. */
  record Start(long index, long previousMillis) {}

  /** Excludes {@code toIndex}. Unless {@code isExact}, it also has records of other times. */
  record IndexRange(long fromIndex, long toIndex, boolean isExact) {
    private IndexRange extendWith(IndexRange later) {
      if (fromIndex == toIndex) {
        return later;
      }
      return later.fromIndex == later.toIndex
          ? this
          : new IndexRange(fromIndex, later.toIndex, false);
    }
  }

  static TimeRuns read(RowReader rows) {
    return new TimeRuns(
        Rows.list(
            rows,
            Table.TIME_RUN.createKey(),
            Table.TIME_RUN.createEndKey(),
            Integer.MAX_VALUE,
            (key, value) -> new Start(Table.getField(key, 0), Cbor.decode(value, Long.class))));
  }

  /** Returns the index of the first record of entry format 5. */
  long getFirstIndex() {
    return starts.isEmpty() ? Long.MAX_VALUE : starts.get(0).index();
  }

  /** Returns the part of the given indexes that holds the records of the period. */
  IndexRange findRange(
      Archive archive, long fromMillis, long toMillis, long fromIndex, long toIndex) {
    if (fromMillis == 0 && toMillis == Long.MAX_VALUE) {
      return new IndexRange(fromIndex, toIndex, true);
    }
    long[] bounds =
        LongStream.concat(starts.stream().mapToLong(Start::index), LongStream.of(toIndex))
            .map(index -> Math.min(Math.max(index, fromIndex), toIndex))
            .toArray();
    // A record from before the first run has a later time only if the clocks were ahead.
    boolean needsUnordered = starts.isEmpty() || fromMillis <= starts.get(0).previousMillis();
    IndexRange range = new IndexRange(needsUnordered ? fromIndex : bounds[0], bounds[0], false);
    for (int run = 1; run < bounds.length; run++) {
      long first = findIndex(archive, fromMillis, bounds[run - 1], bounds[run]);
      range =
          range.extendWith(
              new IndexRange(first, findIndex(archive, toMillis, first, bounds[run]), true));
    }
    return range;
  }

  /** Returns the first index of a run whose record is dated {@code timeMillis} or later. */
  private static long findIndex(Archive archive, long timeMillis, long start, long end) {
    long low = start;
    long high = end;
    while (low < high) {
      long middle = (low + high) >>> 1;
      byte[] record = archive.read(middle);
      if (record == null || FeedCodec.decode(record).timeMillis() < timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
