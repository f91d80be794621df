package org.offpay.storage.archive;

import java.util.Arrays;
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
    long[][] columns = entries.reserveEntry();
    int index = entries.getCount();
    columns[WALLET][index] = wallet;
    columns[POSITION][index] = position;
    entries.publishEntry();
  }

  /** If so, no earlier generation holds {@code position} or a later one. */
  boolean startsBefore(long position) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    return prefix.count() > 0 && prefix.columns()[POSITION][0] < position;
  }

  int getEntryCount() {
    return entries.getCount();
  }

  /**
   * Scans linearly from {@code fromPosition}: an index would cost the apply thread cache misses.
   */
  void visitPositions(long wallet, long fromPosition, LongConsumer consumer) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    long[] wallets = prefix.columns()[WALLET];
    long[] positions = prefix.columns()[POSITION];
    // A transfer has two entries, so the search is for the position before the first.
    int found = Arrays.binarySearch(positions, 0, prefix.count(), fromPosition - 1);
    for (int index = found < 0 ? ~found : found; index < prefix.count(); index++) {
      if (wallets[index] == wallet) {
        consumer.accept(positions[index]);
      }
    }
  }

  /** Keys each row by its last position, so that a seek finds the row that holds a position. */
  void writeSorted(SortedFileWriter writer) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    WalletGroups groups = new WalletGroups(prefix.columns()[WALLET], prefix.count());
    long[] sortedPositions = groups.arrangeColumn(prefix.columns()[POSITION]);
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
