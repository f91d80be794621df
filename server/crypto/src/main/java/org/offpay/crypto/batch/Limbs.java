package org.offpay.crypto.batch;

import java.math.BigInteger;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.bouncycastle.util.BigIntegers;
import org.bouncycastle.util.Pack;

/**
 * The layout of one integer for each vector lane in a {@code double[]}. Each integer is six signed
 * limbs in base 2^48, and the same limb of all lanes is one vector.
 */
final class Limbs {
  /** Eight lanes with AVX-512, otherwise four. */
  static final VectorSpecies<Double> SPECIES =
      DoubleVector.SPECIES_PREFERRED.length() >= DoubleVector.SPECIES_512.length()
          ? DoubleVector.SPECIES_512
          : DoubleVector.SPECIES_256;

  static final int LANES = SPECIES.length();
  static final int LIMB_COUNT = 6;
  static final int LIMB_BITS = 48;
  static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  /**
   * The index of each limb's first lane. With the array's header of 16 bytes, two unused elements
   * align the vectors to 32 bytes if the JVM aligns objects so.
   */
  static final int LIMB_0 = 2;

  static final int LIMB_1 = LIMB_0 + LANES;
  static final int LIMB_2 = LIMB_1 + LANES;
  static final int LIMB_3 = LIMB_2 + LANES;
  static final int LIMB_4 = LIMB_3 + LANES;
  static final int LIMB_5 = LIMB_4 + LANES;
  static final int ARRAY_LENGTH = LIMB_5 + LANES;

  /** The length of a big-endian 256-bit integer. */
  static final int ENCODED_LENGTH = 32;

  private Limbs() {}

  /** With narrower registers the Vector API is emulated, hundreds of times more slowly. */
  static boolean hasHardwareSupport() {
    return DoubleVector.SPECIES_PREFERRED.length() >= LANES;
  }

  static int getIndex(int limb, int lane) {
    return LIMB_0 + limb * LANES + lane;
  }

  static double[] allocate() {
    return new double[ARRAY_LENGTH];
  }

  static double[][] allocate(int count) {
    return new double[count][ARRAY_LENGTH];
  }

  /** Returns an array with {@code value}, which is in [0, 2^256), in every lane. */
  static double[] broadcast(BigInteger value) {
    double[] limbs = allocate();
    decodeAllLanes(limbs, BigIntegers.asUnsignedByteArray(ENCODED_LENGTH, value));
    return limbs;
  }

  static void decodeAllLanes(double[] limbs, byte[] bytes) {
    for (int lane = 0; lane < LANES; lane++) {
      decodeLane(limbs, lane, bytes, 0);
    }
  }

  /** Reads {@link #ENCODED_LENGTH} bytes from {@code offset}. */
  static void decodeLane(double[] limbs, int lane, byte[] bytes, int offset) {
    setLane(
        limbs,
        lane,
        Pack.bigEndianToLong(bytes, offset),
        Pack.bigEndianToLong(bytes, offset + Long.BYTES),
        Pack.bigEndianToLong(bytes, offset + 2 * Long.BYTES),
        Pack.bigEndianToLong(bytes, offset + 3 * Long.BYTES));
  }

  /**
   * Sets a lane to four unsigned words, the most significant first. Each limb is 48 bits in two's
   * complement, and the next limb adds its sign bit, so no magnitude exceeds 2^47.
   */
  static void setLane(double[] limbs, int lane, long word3, long word2, long word1, long word0) {
    long limb0 = (word0 << 16) >> 16;
    long limb1 = ((word1 << 32) | (word0 >>> 32)) >> 16;
    long limb2 = ((word2 << 48) | (word1 >>> 16)) >> 16;
    long limb3 = word2 >> 16;
    long limb4 = (word3 << 16) >> 16;
    limbs[LIMB_0 + lane] = (double) limb0;
    limbs[LIMB_1 + lane] = (double) (limb1 + (limb0 >>> 63));
    limbs[LIMB_2 + lane] = (double) (limb2 + (limb1 >>> 63));
    limbs[LIMB_3 + lane] = (double) (limb3 + (limb2 >>> 63));
    limbs[LIMB_4 + lane] = (double) (limb4 + (limb3 >>> 63));
    limbs[LIMB_5 + lane] = (double) ((word3 >>> 48) + (limb4 >>> 63));
  }

  /** Copies a lane, negated if {@code sign} is -1 and unchanged if it is 1. */
  static void copyLane(
      double[] target, int targetLane, double[] source, int sourceLane, double sign) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      target[getIndex(limb, targetLane)] = sign * source[getIndex(limb, sourceLane)];
    }
  }

  static boolean containsLane(int mask, int lane) {
    return (mask & (1 << lane)) != 0;
  }
}
