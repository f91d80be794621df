package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Evaluates the batch equation for up to eight groups of signatures, by Straus's method.
 *
 * <p>A <em>row</em> is 64 points, one for each digit position, in eight vectors. First the rows of
 * each group are summed, with a digit position in each lane. Then Horner's rule weights the
 * positions by powers of 16, with a group in each lane.
 */
final class GroupEvaluator {
  /** More would share an inversion more widely, but the rows would outgrow the L2 cache. */
  private static final int NEW_ROWS_PER_ROUND = 2;

  /** The number of additions that a round may queue. */
  static final int MAX_QUEUED_ADDITIONS =
      LANES * NEW_ROWS_PER_ROUND * (BatchScalars.SCALAR_WORDS + BatchScalars.COEFFICIENT_WORDS);

  private static final int DIGIT_COUNT = BatchScalars.SCALAR_WORDS * LANES;

  private final BatchPoints points;
  private final BatchScalars scalars;
  private final AffineAdder adder;
  private final JacobianAccumulator accumulator;
  private final GroupSum[] sums = new GroupSum[LANES];
  private final PointVector column = PointVector.allocate();

  GroupEvaluator(
      FieldArithmetic field, AffineAdder adder, BatchPoints points, BatchScalars scalars) {
    this.points = points;
    this.scalars = scalars;
    this.adder = adder;
    accumulator = new JacobianAccumulator(field);
    Arrays.setAll(sums, unused -> new GroupSum());
  }

  /**
   * Returns a mask of the groups whose terms add up to the point at infinity. Each group holds at
   * least one signature index. A zero denominator fails every group that shared the inversion.
   */
  int findValidGroups(int[][] groups) {
    long[] generatorScalars = scalars.sumGeneratorScalars(groups);
    for (int lane = 0; lane < groups.length; lane++) {
      sums[lane].reset(groups[lane], generatorScalars, lane);
    }
    while (queueRound(groups.length)) {
      if (!adder.flush()) {
        return 0;
      }
    }
    return applyHornersRule(groups.length) & ((1 << groups.length) - 1);
  }

  private boolean queueRound(int groupCount) {
    boolean hasAdditions = false;
    for (int lane = 0; lane < groupCount; lane++) {
      hasAdditions |= sums[lane].queueRound();
    }
    return hasAdditions;
  }

  private int applyHornersRule(int groupCount) {
    accumulator.setPoints(gatherColumn(DIGIT_COUNT - 1, groupCount));
    for (int position = DIGIT_COUNT - 2; position > 0; position--) {
      shiftAccumulator();
      accumulator.addPoints(gatherColumn(position, groupCount));
    }
    shiftAccumulator();
    return accumulator.findOppositeLanes(gatherColumn(0, groupCount));
  }

  private void shiftAccumulator() {
    for (int bit = 0; bit < OddDigits.DIGIT_BITS; bit++) {
      accumulator.doublePoints();
    }
  }

  private PointVector gatherColumn(int position, int groupCount) {
    for (int lane = 0; lane < groupCount; lane++) {
      column.copyLane(lane, sums[lane].rows.getFirst()[position / LANES], position % LANES);
    }
    return column;
  }

  /** The rows of one group that remain to be added. One is left at the end. */
  private final class GroupSum {
    private final Deque<PointVector[]> rows = new ArrayDeque<>();
    private final Deque<PointVector[]> freeRows = new ArrayDeque<>();
    private final PointVector[][] nonceRows = new PointVector[NEW_ROWS_PER_ROUND][];
    private int[] indexes = {};
    private int startedCount;

    GroupSum() {
      Arrays.setAll(nonceRows, unused -> PointVector.allocate(BatchScalars.COEFFICIENT_WORDS));
      // A round starts with at most twice as many rows as it adds.
      for (int row = 0; row < 3 * NEW_ROWS_PER_ROUND; row++) {
        freeRows.add(PointVector.allocate(BatchScalars.SCALAR_WORDS));
      }
    }

    /** Starts with the generator's row alone. */
    void reset(int[] signatureIndexes, long[] generatorScalars, int lane) {
      indexes = signatureIndexes;
      startedCount = 0;
      freeRows.addAll(rows);
      rows.clear();
      PointVector[] row = appendRow();
      for (int word = 0; word < row.length; word++) {
        OddDigits.selectMultiples(
            row[word], points.getGeneratorTable(), Limbs.getWord(generatorScalars, lane, word));
      }
    }

    /** Starts new rows and adds the older ones in pairs. Returns false once the sum is complete. */
    boolean queueRound() {
      int pairCount = rows.size() / 2;
      int newRowCount = Math.min(NEW_ROWS_PER_ROUND, indexes.length - startedCount);
      for (int row = 0; row < newRowCount; row++) {
        queueSignature(indexes[startedCount++], appendRow(), nonceRows[row]);
      }
      for (int pair = 0; pair < pairCount; pair++) {
        PointVector[] target = rows.removeFirst();
        PointVector[] addend = rows.removeFirst();
        for (int word = 0; word < target.length; word++) {
          adder.queueAddition(target[word], addend[word]);
        }
        rows.addLast(target);
        freeRows.addLast(addend);
      }
      return newRowCount + pairCount > 0;
    }

    /** Nonce points are not blinded, so they meet other rows only after joining their key's. */
    private void queueSignature(int index, PointVector[] row, PointVector[] nonceRow) {
      for (int word = 0; word < row.length; word++) {
        OddDigits.selectMultiples(
            row[word], points.getKeyTable(index), scalars.getKeyScalarWord(index, word));
      }
      for (int word = 0; word < nonceRow.length; word++) {
        OddDigits.selectMultiples(
            nonceRow[word], points.getNonceTable(index), scalars.getCoefficientWord(index, word));
        adder.queueAddition(row[word], nonceRow[word]);
      }
    }

    private PointVector[] appendRow() {
      rows.addLast(freeRows.removeLast());
      return rows.getLast();
    }
  }
}
