package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;
import java.util.Random;

/**
 * Two random points bG for each slot of a batch, which are added to its key and its nonce point.
 * Without them, a recurring key or signature would give equal points, whose sum has a zero
 * denominator. They affect speed only: soundness does not depend on b. Read-only once generated.
 */
record Blinding(Multiples keys, Multiples noncePoints) {
  /** Each bG, and each -b in Montgomery form, laid out as {@link Blocks}. */
  record Multiples(PointVector[] points, double[][] negatedScalars) {}

  static Blinding generate(Random random) {
    return new Blinding(generateMultiples(random), generateMultiples(random));
  }

  private static Multiples generateMultiples(Random random) {
    var field = new FieldArithmetic();
    var scalars = new ScalarArithmetic();
    PointVector[] points = PointVector.allocate(Blocks.MAX_VECTOR_COUNT);
    double[][] negatedScalars = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
    for (int vector = 0; vector < points.length; vector++) {
      for (int lane = 0; lane < LANES; lane++) {
        BigInteger scalar = new BigInteger(P256.ORDER.bitLength() - 1, random).add(BigInteger.ONE);
        points[vector].copyLane(
            lane, PointVector.broadcast(field, P256.multiplyGenerator(scalar)), 0, 1);
        Limbs.copyLane(negatedScalars[vector], lane, scalars.createConstant(scalar), 0, -1);
      }
    }
    return new Multiples(points, negatedScalars);
  }
}
