package org.offpay.crypto.batch;

import java.math.BigInteger;

/**
 * Eight points (x / z^2, y / z^3), for a chain of operations that cannot share an inversion. Adding
 * an equal or opposite point makes z zero, and z then stays zero.
 */
final class JacobianAccumulator {
  private final FieldArithmetic field;
  private final long[] one;
  private final long[] x = Limbs.allocate();
  private final long[] y = Limbs.allocate();
  private final long[] z = Limbs.allocate();
  private final long[] deltaX = Limbs.allocate();
  private final long[] deltaY = Limbs.allocate();
  private final long[][] scratch = Limbs.allocate(4);

  JacobianAccumulator(FieldArithmetic field) {
    this.field = field;
    one = field.createConstant(BigInteger.ONE);
  }

  void setPoints(PointVector points) {
    System.arraycopy(points.x(), 0, x, 0, x.length);
    System.arraycopy(points.y(), 0, y, 0, y.length);
    System.arraycopy(one, 0, z, 0, z.length);
  }

  /** With m = x^2 - z^4 and s = xy^2: x' = 9m^2 - 8s, y' = 3m(4s - x') - 8y^4, z' = 2yz. */
  void doublePoints() {
    long[] m = scratch[0];
    long[] s = scratch[1];
    long[] yPower = scratch[2];
    long[] term = scratch[3];
    field.square(term, z);
    field.square(yPower, y);
    field.add(m, x, term);
    field.subtract(term, x, term);
    field.multiply(m, m, term);
    field.multiply(s, x, yPower);

    field.add(term, y, y);
    field.square(x, m);
    field.multiply(z, z, term);
    field.combine(x, 9, x, -8, s);

    field.combine(term, 4, s, -1, x);
    field.square(yPower, yPower);
    field.multiply(term, term, m);
    field.combine(y, 3, term, -8, yPower);
  }

  /** With v = x dx^2: x' = dy^2 - dx^3 - 2v, y' = dy(v - x') - y dx^3, z' = z dx. */
  void addPoints(PointVector points) {
    computeDifferences(points, 1);
    long[] v = scratch[0];
    long[] deltaXPower = scratch[1];
    field.square(deltaXPower, deltaX);
    field.multiply(z, z, deltaX);
    field.multiply(v, x, deltaXPower);
    field.multiply(deltaXPower, deltaXPower, deltaX);

    field.square(x, deltaY);
    field.subtract(x, x, deltaXPower);
    field.combine(x, 1, x, -2, v);

    field.multiply(y, y, deltaXPower);
    field.subtract(v, v, x);
    field.multiply(v, v, deltaY);
    field.combine(y, 1, v, -1, y);
  }

  /** Returns a mask of the lanes that hold the negation of {@code points}; never one with z = 0. */
  int findOppositeLanes(PointVector points) {
    computeDifferences(points, -1);
    return field.findZeroLanes(deltaX) & field.findZeroLanes(deltaY) & ~field.findZeroLanes(z);
  }

  /** Subtracts this point's coordinates from those of {@code sign * points}, scaled to its z. */
  private void computeDifferences(PointVector points, int sign) {
    long[] zPower = scratch[0];
    field.square(zPower, z);
    field.multiply(deltaX, points.x(), zPower);
    field.multiply(zPower, zPower, z);
    field.combine(deltaX, 1, deltaX, -1, x);
    field.multiply(deltaY, points.y(), zPower);
    field.combine(deltaY, sign, deltaY, -1, y);
  }
}
