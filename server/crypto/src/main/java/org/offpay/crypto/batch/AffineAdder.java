package org.offpay.crypto.batch;

import java.util.Arrays;

/**
 * Queues independent point additions, so that they share one inversion. Each then costs six
 * multiplications, against eleven in Jacobian coordinates. No queued operation may read the result
 * of another.
 */
final class AffineAdder {
  /** Each step runs on this many additions before the next, so that the processor overlaps them. */
  private static final int CHUNK_SIZE = 8;

  /** {@code result = a + b} or {@code a - b}. Only {@code b} may be the same as the result. */
  private static final class Addition {
    PointVector result;
    PointVector a;
    PointVector b;
    boolean isDifference;
    int denominatorIndex;

    Addition(PointVector placeholder) {
      result = placeholder;
      a = placeholder;
      b = placeholder;
    }
  }

  private final FieldArithmetic field;
  private final BatchInverter inverter;
  private final Addition[] additions;
  private final double[][] denominators;
  private final double[][] inverses;
  private final double[][] slopes = Limbs.allocate(CHUNK_SIZE);
  private final double[][] terms = Limbs.allocate(CHUNK_SIZE);
  private int additionCount;
  private int denominatorCount;

  /** {@code capacity} is the number of calls between two flushes. */
  AffineAdder(FieldArithmetic field, int capacity) {
    this.field = field;
    inverter = new BatchInverter(field);
    additions = new Addition[2 * capacity];
    PointVector placeholder = PointVector.allocate();
    Arrays.setAll(additions, unused -> new Addition(placeholder));
    denominators = Limbs.allocate(capacity);
    inverses = Limbs.allocate(capacity);
  }

  /** Queues {@code target += addend}. */
  void queueAddition(PointVector target, PointVector addend) {
    appendAddition(target, addend, target, false);
    field.subtract(denominators[denominatorCount++], target.x(), addend.x());
  }

  /** Queues {@code sum = a + b} and {@code difference = a - b}, which have one denominator. */
  void queueSumAndDifference(
      PointVector sum, PointVector difference, PointVector a, PointVector b) {
    appendAddition(sum, a, b, false);
    appendAddition(difference, a, b, true);
    field.subtract(denominators[denominatorCount++], b.x(), a.x());
  }

  /**
   * Performs the queued additions, at least one. Returns false, having performed none, if a
   * denominator is zero, as it is for equal or opposite points.
   */
  boolean flush() {
    boolean isInverted = inverter.invertAll(inverses, denominators, denominatorCount);
    for (int start = 0; isInverted && start < additionCount; start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, additionCount - start);
      computeSlopes(start, count);
      computeX(start, count);
      computeY(start, count);
    }
    additionCount = 0;
    denominatorCount = 0;
    return isInverted;
  }

  private void appendAddition(
      PointVector result, PointVector a, PointVector b, boolean isDifference) {
    Addition addition = additions[additionCount++];
    addition.result = result;
    addition.a = a;
    addition.b = b;
    addition.isDifference = isDifference;
    addition.denominatorIndex = denominatorCount;
  }

  /** For a difference this is the negation of the true slope. */
  private void computeSlopes(int start, int count) {
    for (int index = 0; index < count; index++) {
      Addition addition = additions[start + index];
      if (addition.isDifference) {
        field.add(slopes[index], addition.b.y(), addition.a.y());
      } else {
        field.subtract(slopes[index], addition.b.y(), addition.a.y());
      }
    }
    for (int index = 0; index < count; index++) {
      double[] inverse = inverses[additions[start + index].denominatorIndex];
      field.multiply(slopes[index], slopes[index], inverse);
    }
  }

  /** Computes x = slope^2 - a.x - b.x. */
  private void computeX(int start, int count) {
    for (int index = 0; index < count; index++) {
      Addition addition = additions[start + index];
      field.add(addition.result.x(), addition.a.x(), addition.b.x());
      field.square(terms[index], slopes[index]);
    }
    for (int index = 0; index < count; index++) {
      double[] x = additions[start + index].result.x();
      field.subtractAndReduce(x, terms[index], x);
    }
  }

  /** Computes y = slope (a.x - x) - a.y. */
  private void computeY(int start, int count) {
    for (int index = 0; index < count; index++) {
      Addition addition = additions[start + index];
      if (addition.isDifference) {
        field.subtract(terms[index], addition.result.x(), addition.a.x());
      } else {
        field.subtract(terms[index], addition.a.x(), addition.result.x());
      }
    }
    for (int index = 0; index < count; index++) {
      field.multiply(terms[index], terms[index], slopes[index]);
    }
    for (int index = 0; index < count; index++) {
      Addition addition = additions[start + index];
      field.subtractAndReduce(addition.result.y(), terms[index], addition.a.y());
    }
  }
}
