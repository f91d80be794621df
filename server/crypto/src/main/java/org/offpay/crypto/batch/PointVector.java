package org.offpay.crypto.batch;

import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;

/** An affine point in each lane, none at infinity, in reduced Montgomery form. Mutable. */
record PointVector(double[] x, double[] y) {
  static PointVector allocate() {
    return new PointVector(Limbs.allocate(), Limbs.allocate());
  }

  static PointVector[] allocate(int count) {
    return Stream.generate(() -> allocate()).limit(count).toArray(PointVector[]::new);
  }

  /** Returns {@code point}, which is normalized, in every lane. */
  static PointVector broadcast(FieldArithmetic field, ECPoint point) {
    return new PointVector(
        field.createConstant(point.getAffineXCoord().toBigInteger()),
        field.createConstant(point.getAffineYCoord().toBigInteger()));
  }

  /** Copies a point, negated if {@code sign} is -1 and unchanged if it is 1. */
  void copyLane(int lane, PointVector source, int sourceLane, double sign) {
    Limbs.copyLane(x, lane, source.x, sourceLane, 1);
    Limbs.copyLane(y, lane, source.y, sourceLane, sign);
  }
}
