package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.BatchScalars.SCALAR_BITS;
import static org.offpay.crypto.batch.Limbs.LANES;

import java.util.Arrays;

/**
 * Evaluates the batch equation for up to {@code LANES} groups of blocks, by Straus's method.
 *
 * <p>A <em>row</em> is a point for each bit position of the scalars. First the rows that each
 * group's tables give are summed, with a position in each lane. Then Horner's rule weights the
 * positions by powers of 2, with a group in each lane.
 */
final class GroupEvaluator {
  private static final int ROW_LENGTH = SCALAR_BITS / LANES;

  /** The number of additions that a round may queue. */
  static final int MAX_QUEUED_ADDITIONS = LANES * ROW_LENGTH;

  private final BatchPoints points;
  private final BatchScalars scalars;
  private final AffineAdder adder;
  private final JacobianAccumulator accumulator;
  private final PointVector[][] sums = new PointVector[LANES][];
  private final PointVector[][] addends = new PointVector[LANES][];
  private final PointVector generator;
  private final PointVector column = PointVector.allocate();

  GroupEvaluator(
      FieldArithmetic field, AffineAdder adder, BatchPoints points, BatchScalars scalars) {
    this.points = points;
    this.scalars = scalars;
    this.adder = adder;
    accumulator = new JacobianAccumulator(field);
    generator = PointVector.broadcast(field, P256.GENERATOR);
    Arrays.setAll(sums, unused -> PointVector.allocate(ROW_LENGTH));
    Arrays.setAll(addends, unused -> PointVector.allocate(ROW_LENGTH));
  }

  /**
   * Returns a mask of the groups whose terms add up to the point at infinity. A zero denominator in
   * a row fails every group.
   *
   * @param boundaries increasing; group i has the blocks from element i to before element i + 1
   */
  int findValidGroups(int[] boundaries) {
    int groupCount = boundaries.length - 1;
    return sumRows(boundaries) ? applyHornersRule(groupCount) & ((1 << groupCount) - 1) : 0;
  }

  private boolean sumRows(int[] boundaries) {
    int maxBlockCount = 0;
    for (int group = 0; group < boundaries.length - 1; group++) {
      int start = boundaries[group];
      int end = boundaries[group + 1];
      maxBlockCount = Math.max(maxBlockCount, end - start);
      points.getKeyTables().selectSums(sums[group], start, scalars.getKeyDigits(start));
      queueRow(group, points.getGeneratorTable(), 0, scalars.computeGeneratorDigits(start, end));
    }
    // Rounds of nonce points alternate with rounds of keys. Round 0 was the first keys.
    for (int round = 1; round < 2 * maxBlockCount; round++) {
      if (!adder.flush()) {
        return false;
      }
      for (int group = 0; group < boundaries.length - 1; group++) {
        int block = boundaries[group] + round / 2;
        if (block >= boundaries[group + 1]) {
          continue;
        }
        if (round % 2 == 0) {
          queueRow(group, points.getKeyTables(), block, scalars.getKeyDigits(block));
        } else {
          queueRow(group, points.getNonceTables(), block, scalars.getNonceDigits(block));
        }
      }
    }
    return adder.flush();
  }

  private void queueRow(int group, SumTables tables, int block, SignDigits digits) {
    tables.selectSums(addends[group], block, digits);
    for (int vector = 0; vector < digits.size() / LANES; vector++) {
      adder.queueAddition(sums[group][vector], addends[group][vector]);
    }
  }

  /** Starts at G rather than at the top position, whose point can equal the next position's. */
  private int applyHornersRule(int groupCount) {
    accumulator.setPoints(generator);
    for (int position = SCALAR_BITS - 1; position > 0; position--) {
      accumulator.doubleAndAdd(gatherColumn(position, groupCount));
    }
    return accumulator.findInfiniteLanes(gatherColumn(0, groupCount));
  }

  private PointVector gatherColumn(int position, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      column.copyLane(group, sums[group][position / LANES], position % LANES, 1);
    }
    return column;
  }
}
