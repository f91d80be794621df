package org.offpay.crypto.batch;

import java.math.BigInteger;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.bouncycastle.util.BigIntegers;
import org.bouncycastle.util.Pack;

/**
 * The layout of one integer for each vector lane in a {@code double[]}. Each integer is six signed
 * limbs in base 2^48, and limb {@code i} of a lane is at index {@code i * LANES + lane}.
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
  static final int ARRAY_LENGTH = LIMB_COUNT * LANES;

  /** The length of a big-endian 256-bit integer. */
  static final int ENCODED_LENGTH = 32;

  private Limbs() {}

  /** With narrower registers the Vector API is emulated, hundreds of times more slowly. */
  static boolean hasHardwareSupport() {
    return DoubleVector.SPECIES_PREFERRED.length() >= LANES;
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
    limbs[lane] = (double) limb0;
    limbs[LANES + lane] = (double) (limb1 + (limb0 >>> 63));
    limbs[2 * LANES + lane] = (double) (limb2 + (limb1 >>> 63));
    limbs[3 * LANES + lane] = (double) (limb3 + (limb2 >>> 63));
    limbs[4 * LANES + lane] = (double) (limb4 + (limb3 >>> 63));
    limbs[5 * LANES + lane] = (double) ((word3 >>> 48) + (limb4 >>> 63));
  }

  /** Copies a lane, negated if {@code sign} is -1 and unchanged if it is 1. */
  static void copyLane(
      double[] target, int targetLane, double[] source, int sourceLane, double sign) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      target[limb * LANES + targetLane] = sign * source[limb * LANES + sourceLane];
    }
  }

  static boolean containsLane(int mask, int lane) {
    return (mask & (1 << lane)) != 0;
  }
}
