package org.offpay.crypto.batch;

import java.math.BigInteger;

/**
 * Queues independent point additions, so that they share one inversion. Each then costs six
 * multiplications, against eleven in Jacobian coordinates.
 */
final class AffineAdder {
  private final FieldArithmetic field;
  private final BatchInverter inverter;
  private final long[] one;
  private final PointVector[] targets;
  private final PointVector[] addends;
  private final long[][] denominators;
  private final long[][] inverses;
  private final long[] slope = Limbs.allocate();
  private final long[] sumX = Limbs.allocate();
  private final long[] scratch = Limbs.allocate();
  private int count;

  AffineAdder(FieldArithmetic field, int capacity) {
    this.field = field;
    inverter = new BatchInverter(field);
    one = field.createConstant(BigInteger.ONE);
    targets = new PointVector[capacity];
    addends = new PointVector[capacity];
    denominators = Limbs.allocate(capacity);
    inverses = Limbs.allocate(capacity);
  }

  /**
   * Queues {@code target += addend}, which is a doubling if both are the same object. No other
   * queued addition may use {@code target}.
   */
  void queueAddition(PointVector target, PointVector addend) {
    if (target.x() == addend.x()) {
      field.add(denominators[count], target.y(), target.y());
    } else {
      field.subtract(denominators[count], addend.x(), target.x());
    }
    targets[count] = target;
    addends[count++] = addend;
  }

  /**
   * Performs the queued additions, at least one. Returns false, having performed none, if a
   * denominator is zero, as it is for equal or opposite points.
   */
  boolean flush() {
    int queuedCount = count;
    count = 0;
    if (!inverter.invertAll(inverses, denominators, queuedCount)) {
      return false;
    }
    for (int index = 0; index < queuedCount; index++) {
      completeAddition(targets[index], addends[index], inverses[index]);
    }
    return true;
  }

  private void completeAddition(PointVector target, PointVector addend, long[] inverse) {
    if (target.x() == addend.x()) {
      field.square(slope, target.x());
      field.combine(slope, 3, slope, -3, one);
    } else {
      field.subtract(slope, addend.y(), target.y());
    }
    field.multiply(slope, slope, inverse);

    field.add(scratch, target.x(), addend.x());
    field.square(sumX, slope);
    field.combine(sumX, 1, sumX, -1, scratch);

    field.subtract(scratch, target.x(), sumX);
    field.multiply(scratch, scratch, slope);
    field.combine(target.y(), 1, scratch, -1, target.y());
    System.arraycopy(sumX, 0, target.x(), 0, sumX.length);
  }
}
