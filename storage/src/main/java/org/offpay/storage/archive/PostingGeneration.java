package org.offpay.storage.archive;

import java.util.function.LongConsumer;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the posting lists, in order of position. One writer, concurrent readers. */
final class PostingGeneration {
  /** Bounds what a statement page has to decode for a hot payee. */
  private static final int MAX_POSITIONS_PER_ROW = 1024;

  private static final int WALLET = 0;
  private static final int POSITION = 1;

  private final EntryColumns entries;

  PostingGeneration(int maxEntryCount) {
    entries = new EntryColumns(POSITION + 1, maxEntryCount);
  }

  void addEntry(long wallet, long position) {
    entries.setNextField(WALLET, wallet);
    entries.setNextField(POSITION, position);
    entries.publishEntry();
  }

  int getEntryCount() {
    return entries.getCount();
  }

  /** Scans linearly: statements are rare, and an index would cost the apply thread cache misses. */
  void visitPositions(long wallet, LongConsumer consumer) {
    int count = entries.getCount();
    for (int index = 0; index < count; index++) {
      if (entries.getField(index, WALLET) == wallet) {
        consumer.accept(entries.getField(index, POSITION));
      }
    }
  }

  /** Keys each row by its last position, so that a seek finds the row that holds a position. */
  void writeSorted(SortedFileWriter writer) {
    WalletGroups groups = new WalletGroups(entries, WALLET);
    long[] sortedPositions = groups.arrangeColumn(POSITION);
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
}
