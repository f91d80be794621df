package org.offpay.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.store.RowStore;

/**
 * Sums the sales of each busy wallet over each block of the archive, so that its total for a day
 * reads one row for a block instead of every payment. An append only adds to a list, which is
 * aggregated when the block ends. A block or wallet without a row must be read record by record.
 */
final class BlockTotals {
  static final int BLOCK_RECORD_COUNT = 8_192;

  /** Bounds the rows at one for this many records. */
  static final int MIN_SALE_COUNT = 16;

  /** More than one, so that deletion catches up with retention. */
  private static final int DELETED_BLOCKS_PER_BLOCK = 4;

  /** {@code otherIndexes} are the records other than sales that may change the wallet's balance. */
  record Summary(long saleCount, long gross, long[] otherIndexes) {}

  /** {@code entries} has pairs of a wallet, and a sale's amount or another record's ~index. */
  record OpenBlock(long oldestBlock, long[] entries) {}

  private final RowStore rows;
  private final LongArrayList entries = new LongArrayList();

  /** The first block that may have rows, or -1 until a block has started in entry format 6. */
  private long oldestBlock = -1;

  BlockTotals(RowStore rows) {
    this.rows = rows;
    OpenBlock stored = Rows.read(rows, Table.OPEN_BLOCK.createKey(), OpenBlock.class);
    if (stored != null) {
      oldestBlock = stored.oldestBlock();
      entries.addElements(0, stored.entries());
    }
  }

  /** Call it before the entries of each block's first record, from entry format 6 on. */
  void startBlock(long index, long retainedIndex) {
    long block = index / BLOCK_RECORD_COUNT;
    if (oldestBlock < 0) {
      oldestBlock = block;
      return;
    }
    writeSummaries(block - 1);
    entries.clear();
    long endBlock =
        Math.min(retainedIndex / BLOCK_RECORD_COUNT, oldestBlock + DELETED_BLOCKS_PER_BLOCK);
    if (endBlock > oldestBlock) {
      Rows.list(
              rows,
              Table.BLOCK_TOTAL.createKey(oldestBlock),
              Table.BLOCK_TOTAL.createKey(endBlock),
              Integer.MAX_VALUE,
              (key, value) -> key)
          .forEach(rows::delete);
      oldestBlock = endBlock;
    }
  }

  void addSale(long wallet, long amount) {
    if (oldestBlock >= 0) {
      entries.add(wallet);
      entries.add(amount);
    }
  }

  void addOtherRecord(long wallet, long index) {
    addSale(wallet, ~index);
  }

  Optional<Summary> findSummary(long block, long wallet) {
    return Optional.ofNullable(
        Rows.read(rows, Table.BLOCK_TOTAL.createKey(block, wallet), Summary.class));
  }

  void flush() {
    if (oldestBlock >= 0) {
      rows.put(
          Table.OPEN_BLOCK.createKey(),
          Cbor.encode(new OpenBlock(oldestBlock, entries.toLongArray())));
    }
  }

  private void writeSummaries(long block) {
    Long2IntOpenHashMap saleCounts = new Long2IntOpenHashMap(BLOCK_RECORD_COUNT);
    Long2ObjectOpenHashMap<LongArrayList> busyValues = new Long2ObjectOpenHashMap<>();
    for (int offset = 0; offset < entries.size(); offset += 2) {
      long wallet = entries.getLong(offset);
      if (entries.getLong(offset + 1) >= 0 && saleCounts.addTo(wallet, 1) == MIN_SALE_COUNT - 1) {
        busyValues.put(wallet, new LongArrayList());
      }
    }
    for (int offset = 0; offset < entries.size(); offset += 2) {
      LongArrayList values = busyValues.get(entries.getLong(offset));
      if (values != null) {
        values.add(entries.getLong(offset + 1));
      }
    }
    busyValues.forEach(
        (wallet, values) ->
            rows.put(
                Table.BLOCK_TOTAL.createKey(block, wallet),
                Cbor.encode(
                    new Summary(
                        saleCounts.get(wallet),
                        values.longStream().filter(value -> value >= 0).sum(),
                        values
                            .longStream()
                            .filter(value -> value < 0)
                            .map(value -> ~value)
                            .toArray()))));
  }
}
