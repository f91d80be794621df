package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LIMB_BITS;

import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * The six scalars of a block, transposed: bit m of the digit at a position is that bit of scalar m.
 *
 * <p>A set bit stands for 1 and a clear bit for -1, so no point at infinity arises. An integer c of
 * k bits thus stands for 2c - (2^k - 1), which is twice (c - offset).
 */
final class SignDigits {
  private static final int BYTES_PER_LIMB = LIMB_BITS / Byte.SIZE;

  /** Bit i of the index is the lowest bit of byte i of the entry. */
  private static final long[] SPREAD_BITS =
      IntStream.range(0, 1 << Byte.SIZE).mapToLong(SignDigits::spreadBits).toArray();

  /** Each byte is a digit. */
  private final long[] words;

  SignDigits(int digitCount) {
    words = new long[digitCount / Byte.SIZE];
  }

  /** Returns (2^bitCount - 1) / 2 modulo the group order. */
  static BigInteger computeOffset(int bitCount) {
    BigInteger allOnes = BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.ONE);
    return allOnes.add(P256.ORDER).shiftRight(1).mod(P256.ORDER);
  }

  int size() {
    return words.length * Byte.SIZE;
  }

  int getDigit(int position) {
    return (int) (words[position >>> 3] >>> (position * Byte.SIZE)) & 0xff;
  }

  /** Sets a scalar to the {@link #size} bits of {@code residue} from {@code firstLimb}. */
  void setScalar(int member, long[] residue, int firstLimb) {
    long otherMembers = ~(SPREAD_BITS[0xff] << member);
    for (int word = 0; word < words.length; word++) {
      long bits =
          residue[firstLimb + word / BYTES_PER_LIMB] >>> (word % BYTES_PER_LIMB * Byte.SIZE);
      words[word] = (words[word] & otherMembers) | (SPREAD_BITS[(int) bits & 0xff] << member);
    }
  }

  private static long spreadBits(int bits) {
    return IntStream.range(0, Byte.SIZE)
        .mapToLong(bit -> (long) ((bits >>> bit) & 1) << (bit * Byte.SIZE))
        .sum();
  }
}
