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
    int[] usableIndexes = new int[signatures.size()];
    int usableCount = 0;
    for (int start = 0; start < signatures.size(); start += LANES) {
      int end = Math.min(start + LANES, signatures.size());
      int usableLanes = decodePoints(start / LANES, signatures.subList(start, end));
      for (int index = start; index < end; index++) {
        if (Limbs.containsLane(usableLanes, index - start)) {
          usableIndexes[usableCount++] = index;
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

  /** Returns a mask of the lanes whose points are both on the curve. */
  private int decodePoints(int vector, List<HintedSignature> signatures) {
    PointVector key = decodedKeys[vector];
    PointVector noncePoint = decodedNoncePoints[vector];
    int oddLanes = 0;
    for (int lane = 0; lane < signatures.size(); lane++) {
      HintedSignature signature = signatures.get(lane);
      Limbs.decodeLane(key.x(), lane, signature.publicKey(), HintedSignature.X_OFFSET);
      Limbs.decodeLane(key.y(), lane, signature.publicKey(), HintedSignature.Y_OFFSET);
      Limbs.decodeLane(noncePoint.x(), lane, signature.signature(), HintedSignature.R_OFFSET);
      oddLanes |= signature.hint() == ParityHint.ODD ? 1 << lane : 0;
    }
    field.toMontgomery(key.x(), key.x());
    field.toMontgomery(key.y(), key.y());
    field.toMontgomery(noncePoint.x(), noncePoint.x());
    return curve.findLanesOnCurve(key) & curve.decompressPoints(noncePoint, oddLanes);
  }
}
