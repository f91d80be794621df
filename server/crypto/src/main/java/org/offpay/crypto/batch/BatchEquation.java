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
  static final int CAPACITY = Blocks.MAX_COUNT * Blocks.SIZE;

  /** An evaluation has a fixed cost of about five library verifications. */
  static final int MIN_SIZE = 6;

  /**
   * After this many failed blocks, the next batch starts with small groups: large ones would fail.
   */
  private static final int FREQUENT_FAILURE_COUNT = 2;

  private static final int BLOCKS_PER_SMALL_GROUP = 4;

  private final BatchPoints points;
  private final BatchScalars scalars;
  private final GroupEvaluator evaluator;
  private int lastFailedBlockCount;

  /** {@code random} supplies the coefficients, and must be unpredictable. */
  BatchEquation(Blinding blinding, Random random) {
    this(new FieldArithmetic(), new ScalarArithmetic(), blinding, random);
  }

  BatchEquation(
      FieldArithmetic field, ScalarArithmetic scalarArithmetic, Blinding blinding, Random random) {
    var adder =
        new AffineAdder(
            field, Math.max(GroupEvaluator.MAX_QUEUED_ADDITIONS, SumTables.MAX_QUEUED_ADDITIONS));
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
    BitSet validBlocks = new BitSet();
    int[] indexes = points.decodeSignatures(signatures);
    if (indexes.length >= MIN_SIZE
        && scalars.loadSignatures(signatures, indexes)
        && points.buildTables(indexes)) {
      searchBatch(Blocks.countBlocks(indexes.length), validBlocks);
    }
    BitSet validIndexes = new BitSet(signatures.size());
    for (int slot = 0; slot < indexes.length; slot++) {
      validIndexes.set(indexes[slot], validBlocks.get(slot / Blocks.SIZE));
    }
    return validIndexes;
  }

  private void searchBatch(int blockCount, BitSet validBlocks) {
    int rangeLength =
        lastFailedBlockCount < FREQUENT_FAILURE_COUNT ? blockCount : LANES * BLOCKS_PER_SMALL_GROUP;
    for (int start = 0; start < blockCount; start += rangeLength) {
      searchBlocks(start, Math.min(start + rangeLength, blockCount), validBlocks);
    }
    lastFailedBlockCount = blockCount - validBlocks.cardinality();
  }

  /** Evaluates a range of blocks as a group in each lane, and likewise each group that fails. */
  private void searchBlocks(int start, int end, BitSet validBlocks) {
    int groupCount = Math.min(LANES, end - start);
    int[] boundaries = new int[groupCount + 1];
    Arrays.setAll(boundaries, group -> start + group * (end - start) / groupCount);
    int validLanes = evaluator.findValidGroups(boundaries);
    for (int group = 0; group < groupCount; group++) {
      if (Limbs.containsLane(validLanes, group)) {
        validBlocks.set(boundaries[group], boundaries[group + 1]);
      } else if (boundaries[group + 1] - boundaries[group] > 1) {
        searchBlocks(boundaries[group], boundaries[group + 1], validBlocks);
      }
    }
  }
}
