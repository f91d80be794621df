package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;
import java.util.Random;

/**
 * A random point bG for each position in a batch, which is added to the public key there. Without
 * it, multiples of a recurring key would often be equal, and their sum would have a zero
 * denominator. It affects speed only: soundness does not depend on b. Read-only once generated.
 *
 * @param negatedScalars each -b, in Montgomery form
 */
record KeyBlinding(PointVector[] points, long[][] negatedScalars) {
  static KeyBlinding generate(Random random) {
    var field = new FieldArithmetic();
    var scalars = new ScalarArithmetic();
    int vectorCount = BatchEquation.CAPACITY / LANES;
    var blinding = new KeyBlinding(PointVector.allocate(vectorCount), Limbs.allocate(vectorCount));
    for (int index = 0; index < BatchEquation.CAPACITY; index++) {
      BigInteger scalar = new BigInteger(P256.ORDER.bitLength() - 1, random).add(BigInteger.ONE);
      PointVector point = PointVector.broadcast(field, P256.multiplyGenerator(scalar));
      blinding.points[index / LANES].copyLane(index % LANES, point, 0);
      Limbs.copyLane(
          blinding.negatedScalars[index / LANES],
          index % LANES,
          scalars.createConstant(scalar.negate()),
          0);
    }
    return blinding;
  }
}
