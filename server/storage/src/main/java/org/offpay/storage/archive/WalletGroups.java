package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.Hash;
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

  private static final int NO_GROUP = -1;

  private final long[] sortedWallets;
  private final int[] groupEnds;
  private final int[] targetIndexes;

  /** Groups the first {@code entryCount} elements of {@code wallets}. */
  WalletGroups(long[] wallets, int entryCount) {
    // Groups are numbered in order of arrival, so that each entry is hashed once.
    Long2IntOpenHashMap groupNumbers =
        new Long2IntOpenHashMap(Hash.DEFAULT_INITIAL_SIZE, Hash.FAST_LOAD_FACTOR);
    groupNumbers.defaultReturnValue(NO_GROUP);
    targetIndexes = new int[entryCount];
    for (int index = 0; index < entryCount; index++) {
      int newGroup = groupNumbers.size();
      int group = groupNumbers.putIfAbsent(wallets[index], newGroup);
      targetIndexes[index] = group == NO_GROUP ? newGroup : group;
    }
    int[] counters = new int[groupNumbers.size()];
    for (int group : targetIndexes) {
      counters[group]++;
    }
    sortedWallets = groupNumbers.keySet().toLongArray();
    LongArrays.radixSort(sortedWallets);
    groupEnds = new int[sortedWallets.length];
    // Each counter changes from the size of its group to the group's next free index.
    int groupStart = 0;
    for (int rank = 0; rank < sortedWallets.length; rank++) {
      int group = groupNumbers.get(sortedWallets[rank]);
      groupEnds[rank] = groupStart + counters[group];
      counters[group] = groupStart;
      groupStart = groupEnds[rank];
    }
    for (int index = 0; index < entryCount; index++) {
      targetIndexes[index] = counters[targetIndexes[index]]++;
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
