package org.offpay.crypto.batch;

import static jdk.incubator.vector.LongVector.fromArray;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Registers.LONGS;
import static org.offpay.crypto.batch.Registers.PART_COUNT;
import static org.offpay.crypto.batch.Registers.getFirstLane;

import java.math.BigInteger;

/**
 * Arithmetic modulo a 256-bit prime on the eight lanes of {@link Limbs}. The Montgomery form of x
 * is any integer congruent to x * 2^260. A result may overwrite an operand.
 *
 * <p>The Vector API has no wide multiplication, so each column of a product is summed twice: in
 * wrapping longs, which gives its {@code low} 64 bits exactly, and in doubles, which gives its
 * {@code high} bits with an error below 2^63. Together they determine the column and its carry.
 */
abstract class MontgomeryArithmetic {

  /** A sum that starts at {@link #BIAS} counts units of 2^HIGH_SHIFT in its mantissa. */
  static final int HIGH_SHIFT = 60;

  static final double BIAS = Math.scalb(1.5, HIGH_SHIFT + 52);
  static final int CARRY_SHIFT = HIGH_SHIFT - LIMB_BITS;
  static final long CARRY_BIAS = Double.doubleToRawLongBits(BIAS) << CARRY_SHIFT;

  private static final long[] ZERO = Limbs.allocate();
  private static final long[] ONE = Limbs.broadcast(BigInteger.ONE);

  private final BigInteger modulus;
  private final long[] modulusLimbs;
  private final long[] radixSquared;

  MontgomeryArithmetic(BigInteger modulus) {
    this.modulus = modulus;
    modulusLimbs = Limbs.broadcast(modulus);
    radixSquared =
        Limbs.broadcast(BigInteger.ONE.shiftLeft(2 * LIMB_COUNT * LIMB_BITS).mod(modulus));
  }

  /** Computes a * b / 2^260, plus less than the modulus. Limbs 0 to 3 end in [0, 2^52). */
  abstract void multiply(long[] out, long[] a, long[] b);

  /**
   * Adds without carrying or reducing. As a loop over limbs it would be small enough to be inlined
   * into its callers, where the Vector API's own calls can exceed the inlining depth.
   */
  void add(long[] out, long[] a, long[] b) {
    for (int part = 0; part < PART_COUNT; part++) {
      addPart(out, a, b, part);
    }
  }

  private static void addPart(long[] out, long[] a, long[] b, int part) {
    int lane = getFirstLane(part);
    fromArray(LONGS, a, lane).add(fromArray(LONGS, b, lane)).intoArray(out, lane);
    fromArray(LONGS, a, LANES + lane)
        .add(fromArray(LONGS, b, LANES + lane))
        .intoArray(out, LANES + lane);
    fromArray(LONGS, a, 2 * LANES + lane)
        .add(fromArray(LONGS, b, 2 * LANES + lane))
        .intoArray(out, 2 * LANES + lane);
    fromArray(LONGS, a, 3 * LANES + lane)
        .add(fromArray(LONGS, b, 3 * LANES + lane))
        .intoArray(out, 3 * LANES + lane);
    fromArray(LONGS, a, 4 * LANES + lane)
        .add(fromArray(LONGS, b, 4 * LANES + lane))
        .intoArray(out, 4 * LANES + lane);
  }

  /** Subtracts without carrying or reducing. */
  void subtract(long[] out, long[] a, long[] b) {
    for (int part = 0; part < PART_COUNT; part++) {
      subtractPart(out, a, b, part);
    }
  }

  private static void subtractPart(long[] out, long[] a, long[] b, int part) {
    int lane = getFirstLane(part);
    fromArray(LONGS, a, lane).sub(fromArray(LONGS, b, lane)).intoArray(out, lane);
    fromArray(LONGS, a, LANES + lane)
        .sub(fromArray(LONGS, b, LANES + lane))
        .intoArray(out, LANES + lane);
    fromArray(LONGS, a, 2 * LANES + lane)
        .sub(fromArray(LONGS, b, 2 * LANES + lane))
        .intoArray(out, 2 * LANES + lane);
    fromArray(LONGS, a, 3 * LANES + lane)
        .sub(fromArray(LONGS, b, 3 * LANES + lane))
        .intoArray(out, 3 * LANES + lane);
    fromArray(LONGS, a, 4 * LANES + lane)
        .sub(fromArray(LONGS, b, 4 * LANES + lane))
        .intoArray(out, 4 * LANES + lane);
  }

  final void toMontgomery(long[] out, long[] a) {
    multiply(out, a, radixSquared);
  }

  /** The result is in [0, modulus] if the absolute value of {@code a} is below 2^260. */
  final void fromMontgomery(long[] out, long[] a) {
    multiply(out, a, ONE);
  }

  /** Returns the Montgomery form of {@code value} in every lane. */
  final long[] createConstant(BigInteger value) {
    return Limbs.broadcast(value.shiftLeft(LIMB_COUNT * LIMB_BITS).mod(modulus));
  }

  /** Returns a mask of the lanes that are multiples of the modulus. */
  final int findZeroLanes(long[] a) {
    long[] residue = Limbs.allocate();
    fromMontgomery(residue, a);
    return Limbs.findEqualLanes(residue, ZERO) | Limbs.findEqualLanes(residue, modulusLimbs);
  }

  final BigInteger getModulus() {
    return modulus;
  }
}
