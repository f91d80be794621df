package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Limbs.LIMB_MASK;

import java.math.BigInteger;
import java.util.Arrays;
import org.bouncycastle.math.raw.Mod;
import org.bouncycastle.math.raw.Nat256;
import org.bouncycastle.util.Pack;

/**
 * A prime in (2^256 - 2^225, 2^256), and the operations that need the unique form of one integer. A
 * <em>residue</em> is six limbs in [0, 2^48), the least significant first, whose value is below the
 * prime. Immutable.
 */
final class Modulus {
  private static final int TOP_LIMB = LIMB_COUNT - 1;
  private static final int TOP_LIMB_BITS = 16;
  private static final int PIECE_BITS = 16;

  private final BigInteger value;
  private final long[] limbs = new long[LIMB_COUNT];
  private final int[] words;

  Modulus(BigInteger value) {
    this.value = value;
    Arrays.setAll(limbs, limb -> value.shiftRight(limb * LIMB_BITS).longValue() & LIMB_MASK);
    words = Nat256.fromBigInteger(value);
  }

  BigInteger getValue() {
    return value;
  }

  void readResidue(long[] residue, double[] source, int lane) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      residue[limb] = (long) source[limb * LANES + lane];
    }
    reduceToResidue(residue);
  }

  /** Reduces an integer whose limbs are within ±2^60, and whose value is within ±2^268. */
  void reduceToResidue(long[] integer) {
    subtractMultiple(integer, 0);
    // The prime is so close to 2^256 that this quotient is off by at most 1.
    subtractMultiple(integer, integer[TOP_LIMB] >> TOP_LIMB_BITS);
    if (integer[TOP_LIMB] < 0) {
      subtractMultiple(integer, -1);
    } else if (!isBelowPrime(integer)) {
      subtractMultiple(integer, 1);
    }
  }

  static boolean isZero(long[] residue) {
    long bits = 0;
    for (long limb : residue) {
      bits |= limb;
    }
    return bits == 0;
  }

  /** Returns the inverse of a nonzero residue as {@link Limbs#ENCODED_LENGTH} big-endian bytes. */
  byte[] invertResidue(long[] residue) {
    int[] residueWords = Nat256.create();
    for (int bit = 0; bit < residueWords.length * Integer.SIZE; bit += PIECE_BITS) {
      char piece = (char) (residue[bit / LIMB_BITS] >>> (bit % LIMB_BITS));
      residueWords[bit / Integer.SIZE] |= piece << (bit % Integer.SIZE);
    }
    int[] inverseWords = Nat256.create();
    Mod.checkedModOddInverseVar(words, residueWords, inverseWords);
    return org.bouncycastle.util.Arrays.reverseInPlace(Pack.intToLittleEndian(inverseWords));
  }

  /** Leaves every limb but the top one in [0, 2^48). */
  private void subtractMultiple(long[] integer, long factor) {
    long carry = 0;
    for (int limb = 0; limb < TOP_LIMB; limb++) {
      long column = integer[limb] - factor * limbs[limb] + carry;
      integer[limb] = column & LIMB_MASK;
      carry = column >> LIMB_BITS;
    }
    integer[TOP_LIMB] += carry - factor * limbs[TOP_LIMB];
  }

  private boolean isBelowPrime(long[] integer) {
    int limb = TOP_LIMB;
    while (limb > 0 && integer[limb] == limbs[limb]) {
      limb--;
    }
    return integer[limb] < limbs[limb];
  }
}
