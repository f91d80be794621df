package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.offpay.protocol.crypto.ParityHint;

/**
 * The points of a batch's equation, as {@link SumTables}: each key Q and each negated nonce point
 * -R, both blinded, and the generator G.
 */
final class BatchPoints {
  private final FieldArithmetic field;
  private final Blinding blinding;
  private final CurveEquation curve;
  private final AffineAdder adder;

  // In these two a lane is a signature, in the caller's order.
  private final PointVector[] decodedKeys = PointVector.allocate(Blocks.MAX_VECTOR_COUNT);
  private final PointVector[] decodedNoncePoints = PointVector.allocate(Blocks.MAX_VECTOR_COUNT);

  private final PointVector[] keys = PointVector.allocate(Blocks.MAX_VECTOR_COUNT);
  private final PointVector[] noncePoints = PointVector.allocate(Blocks.MAX_VECTOR_COUNT);
  private final SumTables keyTables = new SumTables(keys);
  private final SumTables nonceTables = new SumTables(noncePoints);
  private final SumTables generatorTable;

  BatchPoints(FieldArithmetic field, AffineAdder adder, Blinding blinding) {
    this.field = field;
    this.adder = adder;
    this.blinding = blinding;
    curve = new CurveEquation(field);
    PointVector[] multiples = new PointVector[Blocks.SIZE];
    for (int limb = 0; limb < multiples.length; limb++) {
      BigInteger weight = BigInteger.ONE.shiftLeft(limb * LIMB_BITS);
      multiples[limb] = PointVector.broadcast(field, P256.multiplyGenerator(weight));
    }
    generatorTable = new SumTables(multiples);
    if (!generatorTable.build(adder, multiples.length)) {
      throw new IllegalStateException("the generator's table has a zero denominator");
    }
  }

  /** Returns the indexes of the signatures whose points are both on the curve. */
  int[] decodeSignatures(List<HintedSignature> signatures) {
    int vectorCount = (signatures.size() + LANES - 1) / LANES;
    for (int vector = 0; vector < vectorCount; vector++) {
      decodeCoordinates(vector, getLanes(signatures, vector));
    }
    curve.computeSquareRoots(Arrays.asList(decodedNoncePoints).subList(0, vectorCount));
    int[] usableIndexes = new int[signatures.size()];
    int usableCount = 0;
    for (int vector = 0; vector < vectorCount; vector++) {
      PointVector key = decodedKeys[vector];
      PointVector noncePoint = decodedNoncePoints[vector];
      List<HintedSignature> lanes = getLanes(signatures, vector);
      applyHints(noncePoint, lanes);
      int usableLanes = curve.findLanesOnCurve(key) & curve.findLanesOnCurve(noncePoint);
      for (int lane = 0; lane < lanes.size(); lane++) {
        if (Limbs.containsLane(usableLanes, lane)) {
          usableIndexes[usableCount++] = vector * LANES + lane;
        }
      }
    }
    return Arrays.copyOf(usableIndexes, usableCount);
  }

  /** Builds the tables of the decoded {@code indexes}. Returns false after a zero denominator. */
  boolean buildTables(int[] indexes) {
    int vectorCount = Blocks.countVectors(indexes.length);
    for (int vector = 0; vector < vectorCount; vector++) {
      for (int lane = 0; lane < LANES; lane++) {
        int index = Blocks.getSignatureIndex(indexes, vector, lane);
        keys[vector].copyLane(lane, decodedKeys[index / LANES], index % LANES, 1);
        noncePoints[vector].copyLane(lane, decodedNoncePoints[index / LANES], index % LANES, -1);
      }
      adder.queueAddition(keys[vector], blinding.keys().points()[vector]);
      adder.queueAddition(noncePoints[vector], blinding.noncePoints().points()[vector]);
    }
    return adder.flush()
        && keyTables.build(adder, vectorCount)
        && nonceTables.build(adder, vectorCount);
  }

  SumTables getKeyTables() {
    return keyTables;
  }

  SumTables getNonceTables() {
    return nonceTables;
  }

  /** Block 0 has the points 2^(48 i) G, so its six scalars are the limbs of one. */
  SumTables getGeneratorTable() {
    return generatorTable;
  }

  private static List<HintedSignature> getLanes(List<HintedSignature> signatures, int vector) {
    return signatures.subList(vector * LANES, Math.min((vector + 1) * LANES, signatures.size()));
  }

  private void decodeCoordinates(int vector, List<HintedSignature> lanes) {
    PointVector key = decodedKeys[vector];
    double[] nonceX = decodedNoncePoints[vector].x();
    for (int lane = 0; lane < lanes.size(); lane++) {
      HintedSignature signature = lanes.get(lane);
      Limbs.decodeLane(key.x(), lane, signature.publicKey(), HintedSignature.X_OFFSET);
      Limbs.decodeLane(key.y(), lane, signature.publicKey(), HintedSignature.Y_OFFSET);
      Limbs.decodeLane(nonceX, lane, signature.signature(), HintedSignature.R_OFFSET);
    }
    field.toMontgomery(key.x(), key.x());
    field.toMontgomery(key.y(), key.y());
    field.toMontgomery(nonceX, nonceX);
  }

  /** Negates each point whose parity differs from its hint. */
  private void applyHints(PointVector noncePoint, List<HintedSignature> lanes) {
    int oddLanes = curve.findOddLanes(noncePoint);
    for (int lane = 0; lane < lanes.size(); lane++) {
      boolean isOdd = Limbs.containsLane(oddLanes, lane);
      boolean hasOddHint = lanes.get(lane).hint() == ParityHint.ODD;
      noncePoint.copyLane(lane, noncePoint, lane, isOdd == hasOddHint ? 1 : -1);
    }
  }
}
