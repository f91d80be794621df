package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the posting lists, in order of position. One writer, concurrent readers. */
final class PostingGeneration {
  /** Bounds what a statement page has to decode for a hot payee. */
  private static final int MAX_POSITIONS_PER_ROW = 1024;

  /** A step along a chain misses the CPU's cache, and costs as much as scanning this many. */
  private static final int SCANNED_ENTRIES_PER_STEP = 256;

  private static final int WALLET = 0;
  private static final int POSITION = 1;

  private final EntryColumns entries;
  private final WalletChains chains = new WalletChains();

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

  /** Visits, in order, at least the first {@code limit} positions from {@code fromPosition} on. */
  void visitPositions(long wallet, long fromPosition, int limit, LongConsumer consumer) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    long[] wallets = prefix.columns()[WALLET];
    long[] positions = prefix.columns()[POSITION];
    // A transfer has two entries, so the search is for the position before the first.
    int found = Arrays.binarySearch(positions, 0, prefix.count(), fromPosition - 1);
    int fromIndex = found < 0 ? ~found : found;
    // A chain starts at its newest entry, so a scan finds a hot payee's oldest ones sooner.
    int maxStepCount = (prefix.count() - fromIndex) / SCANNED_ENTRIES_PER_STEP;
    IntArrayList indexes =
        chains.findIndexes(wallets, prefix.count(), wallet, fromIndex, maxStepCount);
    if (indexes != null) {
      while (!indexes.isEmpty()) {
        consumer.accept(positions[indexes.popInt()]);
      }
      return;
    }
    long lastPosition = fromPosition - 1;
    for (int index = fromIndex, count = 0; index < prefix.count() && count < limit; index++) {
      if (wallets[index] == wallet && positions[index] > lastPosition) {
        lastPosition = positions[index];
        consumer.accept(lastPosition);
        count++;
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
