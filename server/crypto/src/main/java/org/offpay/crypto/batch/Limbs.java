package org.offpay.crypto.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import org.bouncycastle.util.BigIntegers;

/**
 * The layout of eight integers, one for each vector lane, in a {@code long[]}. Each integer is five
 * signed limbs in base 2^52, and limb {@code i} of a lane is at index {@code i * LANES + lane}.
 */
final class Limbs {
  static final int LANES = 8;
  static final int LIMB_COUNT = 5;
  static final int LIMB_BITS = 52;
  static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  /** The length of a big-endian 256-bit integer. */
  static final int ENCODED_LENGTH = 32;

  private static final int ARRAY_LENGTH = LIMB_COUNT * LANES;
  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Limbs() {}

  static long[] allocate() {
    return new long[ARRAY_LENGTH];
  }

  static long[][] allocate(int count) {
    return new long[count][ARRAY_LENGTH];
  }

  /** Returns an array with {@code value}, which is in [0, 2^256), in every lane. */
  static long[] broadcast(BigInteger value) {
    long[] limbs = allocate();
    decodeAllLanes(limbs, BigIntegers.asUnsignedByteArray(ENCODED_LENGTH, value));
    return limbs;
  }

  static void decodeAllLanes(long[] limbs, byte[] bytes) {
    for (int lane = 0; lane < LANES; lane++) {
      decodeLane(limbs, lane, bytes, 0);
    }
  }

  /** Reads {@link #ENCODED_LENGTH} bytes from {@code offset}. */
  static void decodeLane(long[] limbs, int lane, byte[] bytes, int offset) {
    long word3 = (long) BIG_ENDIAN_LONGS.get(bytes, offset);
    long word2 = (long) BIG_ENDIAN_LONGS.get(bytes, offset + Long.BYTES);
    long word1 = (long) BIG_ENDIAN_LONGS.get(bytes, offset + 2 * Long.BYTES);
    long word0 = (long) BIG_ENDIAN_LONGS.get(bytes, offset + 3 * Long.BYTES);
    limbs[lane] = word0 & LIMB_MASK;
    limbs[LANES + lane] = ((word0 >>> 52) | (word1 << 12)) & LIMB_MASK;
    limbs[2 * LANES + lane] = ((word1 >>> 40) | (word2 << 24)) & LIMB_MASK;
    limbs[3 * LANES + lane] = ((word2 >>> 28) | (word3 << 36)) & LIMB_MASK;
    limbs[4 * LANES + lane] = word3 >>> 16;
  }

  /** Returns 32 bits, from bit {@code 32 * wordIndex}, of a lane whose limbs are in [0, 2^52). */
  static int getWord(long[] limbs, int lane, int wordIndex) {
    int index = wordIndex * Integer.SIZE / LIMB_BITS * LANES + lane;
    int shift = wordIndex * Integer.SIZE % LIMB_BITS;
    long nextLimb = shift + Integer.SIZE > LIMB_BITS ? limbs[index + LANES] : 0;
    return (int) ((limbs[index] >>> shift) | (nextLimb << (LIMB_BITS - shift)));
  }

  static void copyLane(long[] target, int targetLane, long[] source, int sourceLane) {
    for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
      target[offset + targetLane] = source[offset + sourceLane];
    }
  }

  /** Adds without carrying. */
  static void addLane(long[] target, int targetLane, long[] source, int sourceLane) {
    for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
      target[offset + targetLane] += source[offset + sourceLane];
    }
  }

  static void negateLane(long[] limbs, int lane) {
    for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
      limbs[offset + lane] = -limbs[offset + lane];
    }
  }

  /** Returns a mask with a bit set for each lane in which all limbs are equal. */
  static int findEqualLanes(long[] a, long[] b) {
    int mask = 0;
    for (int lane = 0; lane < LANES; lane++) {
      long difference = 0;
      for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
        difference |= a[offset + lane] ^ b[offset + lane];
      }
      mask |= difference == 0 ? 1 << lane : 0;
    }
    return mask;
  }

  static boolean containsLane(int mask, int lane) {
    return (mask & (1 << lane)) != 0;
  }
}
