package org.offpay.crypto.batch;

import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;

/** Eight affine points, none at infinity, with coordinates in Montgomery form. Mutable. */
record PointVector(long[] x, long[] y) {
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

  void copyLane(int lane, PointVector source, int sourceLane) {
    Limbs.copyLane(x, lane, source.x, sourceLane);
    Limbs.copyLane(y, lane, source.y, sourceLane);
  }

  void copyLanes(PointVector source) {
    System.arraycopy(source.x, 0, x, 0, x.length);
    System.arraycopy(source.y, 0, y, 0, y.length);
  }
}
