package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A stable counting sort of index entries by wallet. Only the distinct wallets are compared, and
 * under load they are several times fewer than the entries.
 */
final class WalletGroups {
  /** Receives a wallet and the range that its entries have in an arranged column. */
  @FunctionalInterface
  interface GroupVisitor {
    void visitGroup(long wallet, int fromIndex, int toIndex);
  }

  private final long[] sortedWallets;
  private final int[] groupEnds;
  private final int[] targetIndexes;

  /** Groups the first {@code entryCount} elements of {@code wallets}. */
  WalletGroups(long[] wallets, int entryCount) {
    Long2IntOpenHashMap counters = new Long2IntOpenHashMap();
    for (int index = 0; index < entryCount; index++) {
      counters.addTo(wallets[index], 1);
    }
    sortedWallets = counters.keySet().toLongArray();
    LongArrays.radixSort(sortedWallets);
    groupEnds = new int[sortedWallets.length];
    // Each counter changes from the size of its group to the group's next free index.
    int groupStart = 0;
    for (int group = 0; group < sortedWallets.length; group++) {
      groupStart += counters.put(sortedWallets[group], groupStart);
      groupEnds[group] = groupStart;
    }
    targetIndexes = new int[entryCount];
    for (int index = 0; index < entryCount; index++) {
      targetIndexes[index] = counters.addTo(wallets[index], 1);
    }
  }

  /** Returns a copy of one field of the entries, in order of wallet. */
  long[] arrangeColumn(long[] column) {
    long[] arranged = new long[targetIndexes.length];
    for (int index = 0; index < arranged.length; index++) {
      arranged[targetIndexes[index]] = column[index];
    }
    return arranged;
  }

  void visitGroups(GroupVisitor visitor) {
    for (int group = 0; group < sortedWallets.length; group++) {
      visitor.visitGroup(
          sortedWallets[group], group == 0 ? 0 : groupEnds[group - 1], groupEnds[group]);
    }
  }
}
