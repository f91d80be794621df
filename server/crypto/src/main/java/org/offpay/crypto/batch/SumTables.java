package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

/**
 * For each block, the 32 sums P0 ± P1 ± ... ± P5 of its points. One lookup thus covers one bit of
 * six scalars. Bit m - 1 of an entry's index is set if Pm is added.
 */
final class SumTables {
  private static final int ENTRY_COUNT = 1 << (Blocks.SIZE - 1);

  /** The number of additions that {@link #build} may queue. */
  static final int MAX_QUEUED_ADDITIONS = Blocks.MAX_COUNT / LANES * ENTRY_COUNT / 2;

  /** Merging two tables: each pair of their entries gives a sum and a difference. */
  private record Merge(PointVector[] merged, PointVector[] left, PointVector[] right) {
    static Merge create(PointVector[] left, PointVector... right) {
      return new Merge(PointVector.allocate(2 * left.length * right.length), left, right);
    }

    void queueAdditions(AffineAdder adder) {
      for (int high = 0; high < right.length; high++) {
        int sumStart = (2 * high + 1) * left.length;
        // A difference inverts every sign of the right entry.
        int differenceStart = merged.length - left.length - sumStart;
        for (int low = 0; low < left.length; low++) {
          adder.queueSumAndDifference(
              merged[sumStart + low], merged[differenceStart + low], left[low], right[high]);
        }
      }
    }
  }

  private final PointVector[] points;

  /** For each {@code LANES} blocks, the merges of each round: into pairs, triples and all six. */
  private final Merge[][][] merges;

  private final PointVector[][] entries;

  /** {@code points} is laid out as {@link Blocks}, and is read by {@link #build}. */
  SumTables(PointVector[] points) {
    this.points = points;
    merges = new Merge[points.length / Blocks.SIZE][][];
    entries = new PointVector[merges.length][];
    for (int index = 0; index < merges.length; index++) {
      int first = index * Blocks.SIZE;
      Merge[] pairs = {mergePair(first), mergePair(first + 3)};
      Merge[] triples = {
        Merge.create(pairs[0].merged(), points[first + 2]),
        Merge.create(pairs[1].merged(), points[first + 5])
      };
      Merge all = Merge.create(triples[0].merged(), triples[1].merged());
      merges[index] = new Merge[][] {pairs, triples, {all}};
      entries[index] = all.merged();
    }
  }

  /** Computes the tables of the first vectors. Returns false after a zero denominator. */
  boolean build(AffineAdder adder, int vectorCount) {
    for (int round = 0; round < merges[0].length; round++) {
      for (int index = 0; index < vectorCount / Blocks.SIZE; index++) {
        for (Merge merge : merges[index][round]) {
          merge.queueAdditions(adder);
        }
      }
      if (!adder.flush()) {
        return false;
      }
    }
    return true;
  }

  /** Sets the start of {@code row} to the sums that {@code digits} stand for, one in each lane. */
  void selectSums(PointVector[] row, int block, SignDigits digits) {
    PointVector[] table = entries[block / LANES];
    int tableLane = block % LANES;
    for (int vector = 0; vector < digits.size() / LANES; vector++) {
      for (int lane = 0; lane < LANES; lane++) {
        int digit = digits.getDigit(vector * LANES + lane);
        // If P0 is subtracted, the sum is the negation of the entry with all signs inverted.
        int inversionMask = (digit & 1) - 1;
        PointVector entry = table[((digit >>> 1) ^ inversionMask) & (ENTRY_COUNT - 1)];
        row[vector].copyLane(lane, entry, tableLane, inversionMask | 1);
      }
    }
  }

  private Merge mergePair(int first) {
    return Merge.create(new PointVector[] {points[first]}, points[first + 1]);
  }
}
