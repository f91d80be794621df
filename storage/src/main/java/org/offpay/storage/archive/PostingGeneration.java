package org.offpay.storage.archive;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the posting lists, in order of position. One writer, concurrent readers. */
final class PostingGeneration {
  /** Bounds what a statement page has to decode for a hot payee. */
  private static final int MAX_POSITIONS_PER_ROW = 1024;

  private static final int INITIAL_CAPACITY = 1024;

  private long[] wallets = new long[INITIAL_CAPACITY];
  private long[] positions = new long[INITIAL_CAPACITY];
  private int entryCount;

  /** A prefix of the entries. It is immutable, because the arrays are append-only. */
  private record Entries(long[] wallets, long[] positions, int count) {}

  synchronized void addEntry(long wallet, long position) {
    if (entryCount == wallets.length) {
      wallets = Arrays.copyOf(wallets, 2 * entryCount);
      positions = Arrays.copyOf(positions, 2 * entryCount);
    }
    wallets[entryCount] = wallet;
    positions[entryCount++] = position;
  }

  /** Only for the writer. */
  int getEntryCount() {
    return entryCount;
  }

  /** Scans linearly: statements are rare, and an index would cost the apply thread cache misses. */
  void visitPositions(long wallet, LongConsumer consumer) {
    Entries entries = getEntries();
    for (int index = 0; index < entries.count; index++) {
      if (entries.wallets[index] == wallet) {
        consumer.accept(entries.positions[index]);
      }
    }
  }

  /** Keys each row by its last position, so that a seek finds the row that holds a position. */
  void writeSorted(SortedFileWriter writer) {
    Entries entries = getEntries();
    WalletGroups groups = new WalletGroups(entries.wallets, entries.count);
    long[] sortedPositions = groups.arrangeColumn(entries.positions);
    groups.visitGroups(
        (wallet, fromIndex, toIndex) -> {
          for (int start = fromIndex; start < toIndex; start += MAX_POSITIONS_PER_ROW) {
            int end = Math.min(toIndex, start + MAX_POSITIONS_PER_ROW);
            writer.writeRow(
                IndexCodec.encodeKey(wallet, sortedPositions[end - 1]),
                IndexCodec.encodePositions(sortedPositions, start, end));
          }
        });
  }

  private synchronized Entries getEntries() {
    return new Entries(wallets, positions, entryCount);
  }
}
