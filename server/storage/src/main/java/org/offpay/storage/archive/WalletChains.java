package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds one wallet's entries of a generation without a scan. Each entry links to the previous one
 * of its hash bucket. Readers add the links on demand, so the apply thread and the followers pay
 * nothing for them. Thread-safe.
 */
final class WalletChains {
  private static final int ENTRIES_PER_BUCKET = 4;

  // Both hold an entry's index + 1, or 0 for none.
  private int[] newestByBucket = new int[0];
  private int[] previousByEntry = new int[0];
  private int linkedCount;

  /**
   * Returns the descending indexes at which {@code wallets} has {@code wallet}, from {@code
   * fromIndex} to before {@code count}. It returns null instead of visiting more than {@code
   * maxStepCount} entries.
   */
  synchronized @Nullable IntArrayList findIndexes(
      long[] wallets, int count, long wallet, int fromIndex, int maxStepCount) {
    linkEntries(wallets, count);
    IntArrayList indexes = new IntArrayList();
    int stepCount = 0;
    for (int index = newestByBucket[selectBucket(wallet)] - 1;
        index >= fromIndex;
        index = previousByEntry[index] - 1) {
      if (stepCount++ == maxStepCount) {
        return null;
      }
      // A concurrent reader may have linked later entries.
      if (index < count && wallets[index] == wallet) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private void linkEntries(long[] wallets, int count) {
    if (previousByEntry.length < wallets.length) {
      previousByEntry = new int[wallets.length];
      newestByBucket = new int[HashCommon.nextPowerOfTwo(1 + wallets.length / ENTRIES_PER_BUCKET)];
      linkedCount = 0;
    }
    for (; linkedCount < count; linkedCount++) {
      int bucket = selectBucket(wallets[linkedCount]);
      previousByEntry[linkedCount] = newestByBucket[bucket];
      newestByBucket[bucket] = linkedCount + 1;
    }
  }

  private int selectBucket(long wallet) {
    return (int) HashCommon.mix(wallet) & (newestByBucket.length - 1);
  }
}
