package org.offpay.crypto.batch;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Registers.LONGS;
import static org.offpay.crypto.batch.Registers.PART_COUNT;

import java.math.BigInteger;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShuffle;

/**
 * The recoding of scalars in base 16 in which a nibble b stands for the odd digit 2b - 15. No digit
 * is zero, so no point at infinity arises, and the multiples P, 3P, ..., 15P fill one vector.
 *
 * <p>An integer c of k bits thus stands for 2c - (2^k - 1), which is twice (c - offset).
 */
final class OddDigits {
  static final int DIGIT_BITS = 4;

  private static final long[] NIBBLE_SHIFTS = {0, 4, 8, 12, 16, 20, 24, 28};

  private OddDigits() {}

  /** Returns (2^bitCount - 1) / 2 modulo the group order. */
  static BigInteger computeOffset(int bitCount) {
    BigInteger allOnes = BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.ONE);
    return allOnes.add(P256.ORDER).shiftRight(1).mod(P256.ORDER);
  }

  /** Sets lane i of {@code out} to the multiple that nibble i of {@code word} stands for. */
  static void selectMultiples(PointVector out, PointVector oddMultiples, int word) {
    if (PART_COUNT == 1) {
      shuffleMultiples(out, oddMultiples, word);
    } else {
      copyMultiples(out, oddMultiples, word);
    }
  }

  /** For a table that spans two registers, which no shuffle can read. */
  private static void copyMultiples(PointVector out, PointVector oddMultiples, int word) {
    for (int lane = 0; lane < LANES; lane++) {
      int nibble = word >>> (lane * DIGIT_BITS);
      int sign = ((nibble >>> (DIGIT_BITS - 1)) & 1) - 1;
      int index = (nibble ^ sign) & (LANES - 1);
      for (int offset = 0; offset < LIMB_COUNT * LANES; offset += LANES) {
        out.x()[offset + lane] = oddMultiples.x()[offset + index];
        out.y()[offset + lane] = (oddMultiples.y()[offset + index] ^ sign) - sign;
      }
    }
  }

  private static void shuffleMultiples(PointVector out, PointVector oddMultiples, int word) {
    LongVector nibbles =
        LongVector.broadcast(LONGS, (long) word)
            .lanewise(LSHR, LongVector.fromArray(LONGS, NIBBLE_SHIFTS, 0));
    // All bits are set in a lane with a negative digit, and none in the others.
    LongVector signs = nibbles.lanewise(LSHR, DIGIT_BITS - 1).and(1).sub(1);
    VectorShuffle<Long> indexes = nibbles.lanewise(XOR, signs).and(LANES - 1).toShuffle();
    for (int offset = 0; offset < LIMB_COUNT * LANES; offset += LANES) {
      LongVector x = LongVector.fromArray(LONGS, oddMultiples.x(), offset).rearrange(indexes);
      LongVector y = LongVector.fromArray(LONGS, oddMultiples.y(), offset).rearrange(indexes);
      x.intoArray(out.x(), offset);
      y.lanewise(XOR, signs).sub(signs).intoArray(out.y(), offset);
    }
  }
}
