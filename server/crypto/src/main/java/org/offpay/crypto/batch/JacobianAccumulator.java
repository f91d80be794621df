package org.offpay.crypto.batch;

import java.math.BigInteger;

/**
 * A point P = (x / z^2, y / z^3) in each lane, for a chain of operations that cannot share an
 * inversion. It computes 2P + Q as (Q + P) + P, by Meloni's addition of points with the same z.
 * Adding an equal or opposite point makes z zero, and z then stays zero.
 */
final class JacobianAccumulator {
  private final FieldArithmetic field;
  private final double[] one;
  private final double[] z = Limbs.allocate();
  private final double[] deltaX = Limbs.allocate();
  private final double[] deltaY = Limbs.allocate();
  private final double[] scratch = Limbs.allocate();
  private PointVector point = PointVector.allocate();
  private PointVector sum = PointVector.allocate();

  JacobianAccumulator(FieldArithmetic field) {
    this.field = field;
    one = field.createConstant(BigInteger.ONE);
  }

  void setPoints(PointVector points) {
    System.arraycopy(points.x(), 0, point.x(), 0, z.length);
    System.arraycopy(points.y(), 0, point.y(), 0, z.length);
    System.arraycopy(one, 0, z, 0, z.length);
  }

  /** Replaces P with 2P + {@code points}. */
  void doubleAndAdd(PointVector points) {
    startSum(points);
    addPointToSum();
    PointVector previousPoint = point;
    point = sum;
    sum = previousPoint;
  }

  /** Returns a mask of the lanes in which 2P + {@code points} is at infinity; none with z = 0. */
  int findInfiniteLanes(PointVector points) {
    startSum(points);
    field.subtract(deltaX, sum.x(), point.x());
    field.add(deltaY, sum.y(), point.y());
    return field.findZeroLanes(deltaX) & field.findZeroLanes(deltaY) & ~field.findZeroLanes(z);
  }

  /** Sets {@link #sum} to {@code points} + P. */
  private void startSum(PointVector points) {
    field.square(scratch, z);
    field.multiply(sum.y(), points.y(), z);
    field.multiply(sum.x(), points.x(), scratch);
    field.multiply(sum.y(), sum.y(), scratch);
    addPointToSum();
  }

  /**
   * Scales both points to z' = z dx, and adds P to {@link #sum}. In the scaled coordinates, sum.x'
   * = dy^2 - P.x - sum.x and sum.y' = dy (P.x - sum.x') - P.y.
   */
  private void addPointToSum() {
    field.subtract(deltaX, sum.x(), point.x());
    field.subtract(deltaY, sum.y(), point.y());
    field.square(scratch, deltaX);
    field.multiply(z, z, deltaX);
    field.multiply(point.x(), point.x(), scratch);
    field.multiply(sum.x(), sum.x(), scratch);
    field.square(scratch, deltaY);

    // The scaled x coordinates differ by dx^3.
    field.subtract(deltaX, sum.x(), point.x());
    field.add(sum.x(), sum.x(), point.x());
    field.subtractAndReduce(sum.x(), scratch, sum.x());
    field.subtract(scratch, point.x(), sum.x());
    field.multiply(point.y(), point.y(), deltaX);
    field.multiply(scratch, scratch, deltaY);
    field.subtractAndReduce(sum.y(), scratch, point.y());
  }
}
