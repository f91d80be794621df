package org.offpay.relay.wire;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A range of symbols of a rateless invertible Bloom lookup table. Symbol {@code i} is the XOR of
 * about {@code 1 / (1 + i / 2)} of a set's ids. Ids that two sets share cancel, so a prefix of
 * about 1.4 symbols per differing id yields the symmetric difference, whatever the sizes of the
 * sets.
 */
public record Sketch(long[] idSums, int[] checksums) {
  static final int SYMBOL_LENGTH = Long.BYTES + Integer.BYTES;
  static final Sketch EMPTY = new Sketch(new long[0], new int[0]);

  /** Returns the first {@code symbolCount} symbols of the distinct {@code ids}. */
  static Sketch encodeIds(long[] ids, int symbolCount) {
    Sketch sketch = new Sketch(new long[symbolCount], new int[symbolCount]);
    sketch.toggleIds(ids);
    return sketch;
  }

  int getSymbolCount() {
    return idSums.length;
  }

  Sketch copyRange(int fromIndex, int toIndex) {
    return new Sketch(
        Arrays.copyOfRange(idSums, fromIndex, toIndex),
        Arrays.copyOfRange(checksums, fromIndex, toIndex));
  }

  Sketch appendSymbols(Sketch next) {
    Sketch joined = copyRange(0, getSymbolCount() + next.getSymbolCount());
    System.arraycopy(next.idSums, 0, joined.idSums, getSymbolCount(), next.getSymbolCount());
    System.arraycopy(next.checksums, 0, joined.checksums, getSymbolCount(), next.getSymbolCount());
    return joined;
  }

  /** Returns the symmetric difference with {@code localIds}, or null if it needs more symbols. */
  long @Nullable [] decodeDifference(long[] localIds) {
    int symbolCount = getSymbolCount();
    Sketch remainder = copyRange(0, symbolCount);
    remainder.toggleIds(localIds);
    Deque<Integer> candidates = new ArrayDeque<>();
    IntStream.range(0, symbolCount).forEach(candidates::push);
    // Each decoded id empties a symbol. The bound also stops a crafted sketch from cycling.
    long[] difference = new long[symbolCount];
    int idCount = 0;
    while (!candidates.isEmpty() && idCount < symbolCount) {
      int index = candidates.pop();
      long id = remainder.idSums[index];
      if (remainder.checksums[index] == computeChecksum(id)) {
        difference[idCount++] = id;
        remainder.toggleId(id, candidates::push);
      }
    }
    boolean isComplete =
        symbolCount > 0 && Arrays.stream(remainder.idSums).allMatch(sum -> sum == 0);
    return isComplete ? Arrays.copyOf(difference, idCount) : null;
  }

  private void toggleIds(long[] ids) {
    for (long id : ids) {
      toggleId(id, index -> {});
    }
  }

  private void toggleId(long id, IntConsumer onSymbolChanged) {
    int checksum = computeChecksum(id);
    long state = ~id;
    for (double position = 0; position < idSums.length; ) {
      int index = (int) position;
      idSums[index] ^= id;
      checksums[index] ^= checksum;
      onSymbolChanged.accept(index);
      state = ItemIds.mixBits(state);
      double uniform = ((state >>> 11) + 1) * 0x1p-53;
      position += Math.max(1, Math.ceil((index + 1.5) * (1 / Math.sqrt(uniform) - 1)));
    }
  }

  private static int computeChecksum(long id) {
    return (int) ItemIds.mixBits(id);
  }
}
