package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/**
 * Finds valid signatures in bulk. A signature is valid if (e/s)G + (r/s)Q - R is the point at
 * infinity for a point R with x = r. The sum of those terms, each times a random 128-bit
 * coefficient, is at infinity with probability at most 2^-128 unless every term is.
 *
 * <p>It can only accept: a signature that it does not return may still be valid. One thread.
 */
class BatchEquation {
  /** Three eightfold splits isolate one bad signature. A larger batch is no cheaper. */
  static final int CAPACITY = 512;

  /** An evaluation has a fixed cost of two to three library verifications. */
  static final int MIN_SIZE = 4;

  private final BatchPoints points;
  private final BatchScalars scalars;
  private final GroupEvaluator evaluator;

  /** {@code random} supplies the coefficients, and must be unpredictable. */
  BatchEquation(KeyBlinding blinding, Random random) {
    this(new FieldArithmetic(), new ScalarArithmetic(), blinding, random);
  }

  BatchEquation(
      FieldArithmetic field,
      ScalarArithmetic scalarArithmetic,
      KeyBlinding blinding,
      Random random) {
    var adder =
        new AffineAdder(field, Math.max(GroupEvaluator.MAX_QUEUED_ADDITIONS, 2 * CAPACITY / LANES));
    points = new BatchPoints(field, adder, blinding);
    scalars = new BatchScalars(scalarArithmetic, blinding, random);
    evaluator = new GroupEvaluator(field, adder, points, scalars);
  }

  /**
   * Returns the indexes of the signatures that the equation proves valid.
   *
   * @param signatures 1 to {@link #CAPACITY}, each {@link HintedSignature#isBatchable batchable}
   */
  BitSet findValidSignatures(List<HintedSignature> signatures) {
    BitSet validIndexes = new BitSet(signatures.size());
    if (scalars.loadSignatures(signatures)) {
      searchGroups(points.loadSignatures(signatures), validIndexes);
    }
    return validIndexes;
  }

  /** Evaluates {@code indexes} as eight groups, and likewise each group that fails. */
  private void searchGroups(int[] indexes, BitSet validIndexes) {
    if (indexes.length < MIN_SIZE) {
      return;
    }
    int[][] groups = new int[Math.min(LANES, indexes.length)][];
    for (int lane = 0; lane < groups.length; lane++) {
      int start = lane * indexes.length / groups.length;
      int end = (lane + 1) * indexes.length / groups.length;
      groups[lane] = Arrays.copyOfRange(indexes, start, end);
    }
    int validLanes = evaluator.findValidGroups(groups);
    for (int lane = 0; lane < groups.length; lane++) {
      if (Limbs.containsLane(validLanes, lane)) {
        for (int index : groups[lane]) {
          validIndexes.set(index);
        }
      } else {
        searchGroups(groups[lane], validIndexes);
      }
    }
  }
}
