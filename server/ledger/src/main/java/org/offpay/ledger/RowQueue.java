package org.offpay.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.store.RowStore;

/**
 * A table used as a priority queue, ordered by the first field of its keys. It remembers where the
 * queue starts, so that it neither reads storage while nothing is due nor scans deleted rows again.
 */
final class RowQueue {
  private final RowStore rows;
  private final Table table;

  /** No row sorts before this key. */
  private byte[] lowerBound;

  /** Whether {@link #lowerBound} is the key of the first row, or stands for an empty queue. */
  private boolean boundIsExact;

  RowQueue(RowStore rows, Table table) {
    this.rows = rows;
    this.table = table;
    this.lowerBound = table.createKey(0);
  }

  record Item(byte[] key, byte[] value) {}

  void add(byte[] key, byte[] value) {
    rows.put(key, value);
    if (Arrays.compareUnsigned(key, lowerBound) < 0) {
      lowerBound = key;
      boundIsExact = true;
    }
  }

  void remove(byte[] key) {
    rows.delete(key);
    if (Arrays.equals(key, lowerBound)) {
      boundIsExact = false;
    }
  }

  /** Returns the lowest priority value, or {@link Long#MAX_VALUE} if the queue is empty. */
  long getFirstPriority() {
    if (!boundIsExact) {
      scanBelow(0, 0);
    }
    return Table.getField(lowerBound, 0);
  }

  /** Removes and returns up to {@code limit} items whose priority value is below {@code bound}. */
  List<Item> takeBelow(long bound, int limit) {
    if (getFirstPriority() >= bound) {
      return List.of();
    }
    List<Item> items = scanBelow(bound, limit);
    items.forEach(item -> rows.delete(item.key()));
    return items;
  }

  private List<Item> scanBelow(long bound, int limit) {
    List<Item> items = new ArrayList<>();
    byte[] fromKey = lowerBound;
    lowerBound = table.createKey(Long.MAX_VALUE);
    boundIsExact = true;
    rows.scan(
        fromKey,
        table.createEndKey(),
        (key, value) -> {
          if (items.size() < limit && Table.getField(key, 0) < bound) {
            return items.add(new Item(key, value));
          }
          lowerBound = key;
          return false;
        });
    return items;
  }
}
