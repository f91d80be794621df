package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;

/** Checks and solves y^2 = x^3 - 3x + b for a point in each lane. */
final class CurveEquation {
  private final FieldArithmetic field;
  private final double[] three;
  private final double[] negatedB;
  private final double[] rightSide = Limbs.allocate();
  private final double[] scratch = Limbs.allocate();

  CurveEquation(FieldArithmetic field) {
    this.field = field;
    three = field.createConstant(BigInteger.valueOf(3));
    negatedB = field.createConstant(P256.B.negate());
  }

  /** Returns a mask of the lanes whose point is on the curve. */
  int findLanesOnCurve(PointVector points) {
    computeRightSide(points.x());
    return findSquareRootLanes(points.y());
  }

  /**
   * Computes y from x, odd in the lanes of the mask {@code oddLanes} and even in the others.
   * Returns a mask of the lanes that have a solution.
   */
  int decompressPoints(PointVector points, int oddLanes) {
    computeRightSide(points.x());
    computeSquareRoot(points.y());
    field.fromMontgomery(scratch, points.y());
    for (int lane = 0; lane < LANES; lane++) {
      boolean isOdd = (field.getResidue(scratch, lane)[0] & 1) != 0;
      points.copyLane(lane, points, lane, isOdd == Limbs.containsLane(oddLanes, lane) ? 1 : -1);
    }
    return findSquareRootLanes(points.y());
  }

  private void computeRightSide(double[] x) {
    field.square(rightSide, x);
    field.subtract(rightSide, rightSide, three);
    field.multiply(rightSide, rightSide, x);
    field.subtractAndReduce(rightSide, rightSide, negatedB);
  }

  private int findSquareRootLanes(double[] y) {
    field.square(scratch, y);
    field.subtract(scratch, scratch, rightSide);
    return field.findZeroLanes(scratch);
  }

  /** Raises the right side to the power (p + 1) / 4 = (2^32 - 1) 2^222 + 2^190 + 2^94. */
  private void computeSquareRoot(double[] root) {
    double[] power = rightSide;
    for (int oneBitCount = 1; oneBitCount < 32; oneBitCount *= 2) {
      squareRepeatedly(scratch, power, oneBitCount);
      field.multiply(root, scratch, power);
      power = root;
    }
    squareRepeatedly(root, root, 222 - 190);
    field.multiply(root, root, rightSide);
    squareRepeatedly(root, root, 190 - 94);
    field.multiply(root, root, rightSide);
    squareRepeatedly(root, root, 94);
  }

  private void squareRepeatedly(double[] out, double[] a, int count) {
    field.square(out, a);
    for (int step = 1; step < count; step++) {
      field.square(out, out);
    }
  }
}
