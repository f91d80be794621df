package org.offpay.crypto.batch;

import org.jspecify.annotations.Nullable;

/**
 * Queues independent point additions, so that they share one inversion. Each then costs six
 * multiplications, against eleven in Jacobian coordinates. No queued operation may read the result
 * of another.
 */
final class AffineAdder {
  private final FieldArithmetic field;
  private final BatchInverter inverter;
  private final PointVector[] firstOperands;
  private final PointVector[] secondOperands;
  private final PointVector[] sums;
  private final @Nullable PointVector[] differences;
  private final double[][] denominators;
  private final double[][] inverses;
  private final double[] slope = Limbs.allocate();
  private final double[] sumOfX = Limbs.allocate();
  private final double[] scratch = Limbs.allocate();
  private int count;

  AffineAdder(FieldArithmetic field, int capacity) {
    this.field = field;
    inverter = new BatchInverter(field);
    firstOperands = new PointVector[capacity];
    secondOperands = new PointVector[capacity];
    sums = new PointVector[capacity];
    differences = new PointVector[capacity];
    denominators = Limbs.allocate(capacity);
    inverses = Limbs.allocate(capacity);
  }

  /** Queues {@code target += addend}. */
  void queueAddition(PointVector target, PointVector addend) {
    queueSumAndDifference(target, null, addend, target);
  }

  /** Queues {@code sum = a + b} and {@code difference = a - b}, which have one denominator. */
  void queueSumAndDifference(
      PointVector sum, @Nullable PointVector difference, PointVector a, PointVector b) {
    field.subtract(denominators[count], b.x(), a.x());
    firstOperands[count] = a;
    secondOperands[count] = b;
    sums[count] = sum;
    differences[count++] = difference;
  }

  /**
   * Performs the queued additions. Returns false, having performed none, if a denominator is zero,
   * as it is for equal or opposite points.
   */
  boolean flush() {
    int queuedCount = count;
    count = 0;
    if (queuedCount > 0 && !inverter.invertAll(inverses, denominators, queuedCount)) {
      return false;
    }
    for (int index = 0; index < queuedCount; index++) {
      completeAddition(index);
    }
    return true;
  }

  private void completeAddition(int index) {
    PointVector a = firstOperands[index];
    PointVector b = secondOperands[index];
    PointVector difference = differences[index];
    field.add(sumOfX, a.x(), b.x());
    if (difference != null) {
      // This slope is the negation of the true one, so the factor for y is negated too.
      field.add(slope, b.y(), a.y());
      computeSlopeAndX(difference.x(), inverses[index]);
      field.subtract(scratch, difference.x(), a.x());
      computeY(difference.y(), a.y());
    }
    field.subtract(slope, b.y(), a.y());
    computeSlopeAndX(sums[index].x(), inverses[index]);
    field.subtract(scratch, a.x(), sums[index].x());
    computeY(sums[index].y(), a.y());
  }

  /** Divides the numerator in {@link #slope}, and computes x = slope^2 - a.x - b.x. */
  private void computeSlopeAndX(double[] x, double[] inverse) {
    field.multiply(slope, slope, inverse);
    field.square(x, slope);
    field.subtractAndReduce(x, x, sumOfX);
  }

  /** Computes y = slope (a.x - x) - a.y, with the factor in {@link #scratch}. */
  private void computeY(double[] y, double[] firstY) {
    field.multiply(y, scratch, slope);
    field.subtractAndReduce(y, y, firstY);
  }
}
