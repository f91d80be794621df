package org.offpay.crypto.batch;

import java.math.BigInteger;
import java.util.List;

/** Checks and solves y^2 = x^3 - 3x + b for a point in each lane. */
final class CurveEquation {
  private final FieldArithmetic field;
  private final double[] three;
  private final double[] negatedB;
  private final double[] rightSide = Limbs.allocate();
  private final double[] scratch = Limbs.allocate();
  private final double[][] bases = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
  private final double[][] powers = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);

  CurveEquation(FieldArithmetic field) {
    this.field = field;
    three = field.createConstant(BigInteger.valueOf(3));
    negatedB = field.createConstant(P256.B.negate());
  }

  /** Returns a mask of the lanes whose point is on the curve. */
  int findLanesOnCurve(PointVector points) {
    computeRightSide(rightSide, points.x());
    field.square(scratch, points.y());
    field.subtract(scratch, scratch, rightSide);
    return field.findZeroLanes(scratch);
  }

  /**
   * Sets each y to the right side to the power (p + 1) / 4 = (2^32 - 1) 2^222 + 2^190 + 2^94, which
   * is its square root if it has one.
   */
  void computeSquareRoots(List<PointVector> points) {
    double[][] roots = points.stream().map(PointVector::y).toArray(double[][]::new);
    for (int vector = 0; vector < roots.length; vector++) {
      computeRightSide(bases[vector], points.get(vector).x());
    }
    double[][] ones = bases;
    for (int oneBitCount = 1; oneBitCount < 32; oneBitCount *= 2) {
      squareRepeatedly(powers, ones, oneBitCount, roots.length);
      multiplyPowers(roots, ones);
      ones = roots;
    }
    squareRepeatedly(powers, roots, 222 - 190, roots.length);
    multiplyPowers(roots, bases);
    squareRepeatedly(powers, roots, 190 - 94, roots.length);
    multiplyPowers(roots, bases);
    squareRepeatedly(roots, roots, 94, roots.length);
  }

  /** Returns a mask of the lanes whose y is odd. */
  int findOddLanes(PointVector points) {
    field.fromMontgomery(scratch, points.y());
    int mask = 0;
    for (int lane = 0; lane < Limbs.LANES; lane++) {
      mask |= (int) (field.getResidue(scratch, lane)[0] & 1) << lane;
    }
    return mask;
  }

  private void computeRightSide(double[] out, double[] x) {
    field.square(out, x);
    field.subtract(out, out, three);
    field.multiply(out, out, x);
    field.subtractAndReduce(out, out, negatedB);
  }

  /** The inner loop is over the vectors, so that consecutive squares are independent. */
  private void squareRepeatedly(double[][] out, double[][] values, int stepCount, int vectorCount) {
    for (int step = 0; step < stepCount; step++) {
      double[][] operands = step == 0 ? values : out;
      for (int vector = 0; vector < vectorCount; vector++) {
        field.square(out[vector], operands[vector]);
      }
    }
  }

  private void multiplyPowers(double[][] out, double[][] factors) {
    for (int vector = 0; vector < out.length; vector++) {
      field.multiply(out[vector], powers[vector], factors[vector]);
    }
  }
}
