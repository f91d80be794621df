package org.offpay.ledger;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The allowances that hold escrow, in memory, with their usage written behind at each flush. */
final class LiveAllowances {
  /** This many rows fit in the CPU's first-level cache. */
  static final int PREFETCH_COUNT = 64;

  /** Many small maps, because growing one map of millions of entries would stall the shard. */
  private static final int PARTITION_BITS = 6;

  private final List<Long2ObjectOpenHashMap<AllowanceRow>> newestByWallet =
      Stream.generate(Long2ObjectOpenHashMap<AllowanceRow>::new)
          .limit(1 << PARTITION_BITS)
          .toList();
  private final List<AllowanceRow> dirtyRows = new ArrayList<>();
  private long count;

  /** Keeps the compiler from removing the reads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  static LiveAllowances load(RowReader rows) {
    LiveAllowances allowances = new LiveAllowances();
    Rows.forEach(
        rows,
        Table.LIVE_ALLOWANCE,
        (key, value) ->
            allowances.link(new AllowanceRow(Cbor.decode(value, AllowanceTermsRow.class).terms())));
    long[] usageCount = {0};
    Rows.forEach(
        rows,
        Table.USAGE,
        (key, value) -> {
          allowances.get(Table.getField(key, 0), Table.getField(key, 1)).decodeUsage(value);
          usageCount[0]++;
        });
    if (usageCount[0] != allowances.count) {
      throw new IllegalStateException(
          "the store has "
              + allowances.count
              + " live allowances but "
              + usageCount[0]
              + " usage rows");
    }
    return allowances;
  }

  long getCount() {
    return count;
  }

  /** Returns the head of the wallet's list, which {@link AllowanceRow#next} continues. */
  @Nullable AllowanceRow getNewest(long wallet) {
    return getPartition(wallet).get(wallet);
  }

  @Nullable AllowanceRow find(long wallet, long serial) {
    AllowanceRow row = getNewest(wallet);
    while (row != null && row.firstSerial > serial) {
      row = row.next;
    }
    return row != null && row.covers(serial) ? row : null;
  }

  /**
   * Loads the payers' newest allowances into the CPU's cache. These lookups are independent, so
   * their cache misses overlap, which those of consecutive decisions do not.
   */
  void prefetchRows(PaymentView payments, int fromIndex, int toIndex) {
    AllowanceRow[] rows = new AllowanceRow[toIndex - fromIndex];
    long[] payers = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      payers[index] = payments.moveTo(fromIndex + index).getPayer();
    }
    for (int index = 0; index < rows.length; index++) {
      rows[index] = getNewest(payers[index]);
    }
    prefetchRows(rows);
  }

  private void prefetchRows(AllowanceRow[] rows) {
    long sum = 0;
    for (AllowanceRow row : rows) {
      sum += row == null ? 0 : row.readEachCacheLine();
    }
    // A second pass, because the address of a window is known only once its row is loaded.
    for (AllowanceRow row : rows) {
      sum += row == null ? 0 : row.readLastWindowWord();
    }
    prefetchSink = sum;
  }

  void add(AllowanceRow row) {
    link(row);
    markDirty(row);
  }

  /** Removes and returns the allowance that covers {@code serial}. */
  AllowanceRow release(long wallet, long serial) {
    AllowanceRow row = get(wallet, serial);
    setSuccessor(findPredecessor(row), wallet, row.next);
    count--;
    row.next = null;
    row.released = true;
    markDirty(row);
    return row;
  }

  void markDirty(AllowanceRow row) {
    if (!row.dirty) {
      row.dirty = true;
      dirtyRows.add(row);
    }
  }

  int getDirtyCount() {
    return dirtyRows.size();
  }

  void flush(RowStore rows) {
    flushOldest(rows, dirtyRows.size());
  }

  /** Writes the up to {@code maxCount} rows that changed first, and returns how many remain. */
  int flushOldest(RowStore rows, int maxCount) {
    List<AllowanceRow> oldest = dirtyRows.subList(0, Math.min(maxCount, dirtyRows.size()));
    for (int start = 0; start < oldest.size(); start += PREFETCH_COUNT) {
      List<AllowanceRow> batch =
          oldest.subList(start, Math.min(oldest.size(), start + PREFETCH_COUNT));
      flushRows(batch.toArray(AllowanceRow[]::new), rows);
    }
    oldest.clear();
    return dirtyRows.size();
  }

  private void flushRows(AllowanceRow[] batch, RowStore rows) {
    prefetchRows(batch);
    for (AllowanceRow row : batch) {
      rows.writeDeferred(
          Table.USAGE.createKey(row.wallet, row.getLastSerial()),
          row.released ? null : row.encodeUsage());
      row.dirty = false;
    }
  }

  private AllowanceRow get(long wallet, long serial) {
    AllowanceRow row = find(wallet, serial);
    if (row == null) {
      throw new IllegalStateException(
          "no live allowance covers serial " + serial + " of wallet " + new WalletId(wallet));
    }
    return row;
  }

  private void link(AllowanceRow row) {
    AllowanceRow predecessor = findPredecessor(row);
    row.next = predecessor == null ? getNewest(row.wallet) : predecessor.next;
    setSuccessor(predecessor, row.wallet, row);
    count++;
  }

  private @Nullable AllowanceRow findPredecessor(AllowanceRow row) {
    AllowanceRow predecessor = null;
    for (AllowanceRow other = getNewest(row.wallet);
        other != null && other.firstSerial > row.firstSerial;
        other = other.next) {
      predecessor = other;
    }
    return predecessor;
  }

  private void setSuccessor(
      @Nullable AllowanceRow predecessor, long wallet, @Nullable AllowanceRow successor) {
    if (predecessor != null) {
      predecessor.next = successor;
    } else if (successor != null) {
      getPartition(wallet).put(wallet, successor);
    } else {
      getPartition(wallet).remove(wallet);
    }
  }

  private Long2ObjectOpenHashMap<AllowanceRow> getPartition(long wallet) {
    return newestByWallet.get((int) (HashCommon.mix(wallet) >>> (Long.SIZE - PARTITION_BITS)));
  }
}
