package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.math.ec.ECPoint;
import org.offpay.protocol.crypto.ParityHint;

/**
 * The points of a batch's equation: for each signature the blinded key Q + bG and the negated nonce
 * point -R, each as a table of its odd multiples. While these are built, a lane is a signature.
 */
final class BatchPoints {
  private static final int VECTOR_COUNT = BatchEquation.CAPACITY / LANES;

  private final FieldArithmetic field;
  private final KeyBlinding blinding;
  private final CurveEquation curve;
  private final AffineAdder adder;
  private final PointVector generatorTable = PointVector.allocate();

  // In these three, vectors of keys alternate with vectors of nonce points.
  private final PointVector[] multiples = PointVector.allocate(2 * VECTOR_COUNT);
  private final PointVector[] doubles = PointVector.allocate(2 * VECTOR_COUNT);
  private final PointVector[][] tables = new PointVector[2 * VECTOR_COUNT][];

  BatchPoints(FieldArithmetic field, AffineAdder adder, KeyBlinding blinding) {
    this.field = field;
    this.adder = adder;
    this.blinding = blinding;
    curve = new CurveEquation(field);
    Arrays.setAll(tables, unused -> PointVector.allocate(LANES));
    for (int lane = 0; lane < LANES; lane++) {
      ECPoint multiple = P256.multiplyGenerator(BigInteger.valueOf(2L * lane + 1));
      generatorTable.copyLane(lane, PointVector.broadcast(field, multiple), 0);
    }
  }

  /**
   * Builds the tables, and returns the indexes of the signatures whose points are both on the
   * curve. Returns none after a zero denominator.
   */
  int[] loadSignatures(List<HintedSignature> signatures) {
    int[] usableIndexes = new int[signatures.size()];
    int usableCount = 0;
    int vectorCount = 0;
    for (int start = 0; start < signatures.size(); start += LANES) {
      int laneCount = Math.min(LANES, signatures.size() - start);
      PointVector keys = multiples[vectorCount++];
      PointVector noncePoints = multiples[vectorCount++];
      int usableLanes =
          decodePoints(keys, noncePoints, signatures.subList(start, start + laneCount));
      for (int lane = 0; lane < LANES; lane++) {
        if (lane < laneCount && Limbs.containsLane(usableLanes, lane)) {
          usableIndexes[usableCount++] = start + lane;
        } else {
          // A point off the curve could give all lanes a zero denominator.
          keys.copyLane(lane, generatorTable, 0);
          noncePoints.copyLane(lane, generatorTable, 0);
        }
      }
      adder.queueAddition(keys, blinding.points()[start / LANES]);
    }
    boolean hasTables = adder.flush() && buildTables(vectorCount);
    return Arrays.copyOf(usableIndexes, hasTables ? usableCount : 0);
  }

  PointVector getKeyTable(int index) {
    return tables[index / LANES * 2][index % LANES];
  }

  PointVector getNonceTable(int index) {
    return tables[index / LANES * 2 + 1][index % LANES];
  }

  PointVector getGeneratorTable() {
    return generatorTable;
  }

  /** Returns a mask of the lanes whose points are both on the curve. */
  private int decodePoints(
      PointVector keys, PointVector noncePoints, List<HintedSignature> signatures) {
    int oddLanes = 0;
    for (int lane = 0; lane < signatures.size(); lane++) {
      HintedSignature signature = signatures.get(lane);
      Limbs.decodeLane(keys.x(), lane, signature.publicKey(), HintedSignature.X_OFFSET);
      Limbs.decodeLane(keys.y(), lane, signature.publicKey(), HintedSignature.Y_OFFSET);
      Limbs.decodeLane(noncePoints.x(), lane, signature.signature(), HintedSignature.R_OFFSET);
      // -R has the opposite parity of R.
      oddLanes |= signature.hint() == ParityHint.EVEN ? 1 << lane : 0;
    }
    field.toMontgomery(keys.x(), keys.x());
    field.toMontgomery(keys.y(), keys.y());
    field.toMontgomery(noncePoints.x(), noncePoints.x());
    return curve.findLanesOnCurve(keys) & curve.decompressPoints(noncePoints, oddLanes);
  }

  private boolean buildTables(int vectorCount) {
    for (int vector = 0; vector < vectorCount; vector++) {
      doubles[vector].copyLanes(multiples[vector]);
      adder.queueAddition(doubles[vector], doubles[vector]);
    }
    for (int entry = 0; entry < LANES; entry++) {
      if (!adder.flush()) {
        return false;
      }
      for (int vector = 0; vector < vectorCount; vector++) {
        for (int lane = 0; lane < LANES; lane++) {
          tables[vector][lane].copyLane(entry, multiples[vector], lane);
        }
        if (entry + 1 < LANES) {
          adder.queueAddition(multiples[vector], doubles[vector]);
        }
      }
    }
    return true;
  }
}
