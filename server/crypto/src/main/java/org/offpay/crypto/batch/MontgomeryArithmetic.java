package org.offpay.crypto.batch;

import static jdk.incubator.vector.DoubleVector.fromArray;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_0;
import static org.offpay.crypto.batch.Limbs.LIMB_1;
import static org.offpay.crypto.batch.Limbs.LIMB_2;
import static org.offpay.crypto.batch.Limbs.LIMB_3;
import static org.offpay.crypto.batch.Limbs.LIMB_4;
import static org.offpay.crypto.batch.Limbs.LIMB_5;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Limbs.SPECIES;

import java.math.BigInteger;

/**
 * Arithmetic modulo a 256-bit prime on the lanes of {@link Limbs}. The Montgomery form of x is any
 * integer congruent to x * 2^288. A result may overwrite an operand. One thread.
 *
 * <p>The Vector API has no wide integer multiplication, so two fused multiply-adds split each limb
 * product x * y. While {@code h} is within 2^99 of {@link #BIAS}, {@code next = fma(x, y, h)}
 * rounds to a multiple of 2^48, and {@code fma(x, y, h - next)} is exactly what that rounding
 * dropped: an integer within ±2^47. Every other operation has an integer result within ±2^53, or a
 * multiple of 2^48 within ±2^101, so it does not round.
 *
 * <p>An element is <em>reduced</em> if its limbs are within ±(2^47 + 2^6) and its top limb is
 * within ±2^21. An operand may be reduced, or the sum or difference of two reduced elements. A
 * column then has at most five products above 2^81, each of about 2^96. {@code LimbBoundsTest}
 * proves these bounds.
 */
abstract class MontgomeryArithmetic {
  static final double INVERSE_RADIX = 0x1p-48;

  /** The doubles around this are 2^48 apart. */
  static final double BIAS = 0x1.8p100;

  /** {@code fma(h, INVERSE_RADIX, CARRY_BIAS)} is the carry that {@code h} has accumulated. */
  static final double CARRY_BIAS = -BIAS * INVERSE_RADIX;

  private static final double[] ONE = Limbs.broadcast(BigInteger.ONE);

  private final Modulus modulus;
  private final double[] radixSquared;
  private final long[] residue = new long[LIMB_COUNT];

  MontgomeryArithmetic(BigInteger prime) {
    modulus = new Modulus(prime);
    radixSquared = Limbs.broadcast(BigInteger.ONE.shiftLeft(2 * LIMB_COUNT * LIMB_BITS).mod(prime));
  }

  /** Computes a reduced element that is congruent to a * b / 2^288. */
  abstract void multiply(double[] out, double[] a, double[] b);

  /**
   * Adds reduced elements without carrying. As a loop over limbs it would be small enough to be
   * inlined into its callers, where the Vector API's own calls can exceed the inlining depth.
   */
  void add(double[] out, double[] a, double[] b) {
    fromArray(SPECIES, a, LIMB_0).add(fromArray(SPECIES, b, LIMB_0)).intoArray(out, LIMB_0);
    fromArray(SPECIES, a, LIMB_1).add(fromArray(SPECIES, b, LIMB_1)).intoArray(out, LIMB_1);
    fromArray(SPECIES, a, LIMB_2).add(fromArray(SPECIES, b, LIMB_2)).intoArray(out, LIMB_2);
    fromArray(SPECIES, a, LIMB_3).add(fromArray(SPECIES, b, LIMB_3)).intoArray(out, LIMB_3);
    fromArray(SPECIES, a, LIMB_4).add(fromArray(SPECIES, b, LIMB_4)).intoArray(out, LIMB_4);
    fromArray(SPECIES, a, LIMB_5).add(fromArray(SPECIES, b, LIMB_5)).intoArray(out, LIMB_5);
  }

  /** Subtracts reduced elements without carrying. */
  void subtract(double[] out, double[] a, double[] b) {
    fromArray(SPECIES, a, LIMB_0).sub(fromArray(SPECIES, b, LIMB_0)).intoArray(out, LIMB_0);
    fromArray(SPECIES, a, LIMB_1).sub(fromArray(SPECIES, b, LIMB_1)).intoArray(out, LIMB_1);
    fromArray(SPECIES, a, LIMB_2).sub(fromArray(SPECIES, b, LIMB_2)).intoArray(out, LIMB_2);
    fromArray(SPECIES, a, LIMB_3).sub(fromArray(SPECIES, b, LIMB_3)).intoArray(out, LIMB_3);
    fromArray(SPECIES, a, LIMB_4).sub(fromArray(SPECIES, b, LIMB_4)).intoArray(out, LIMB_4);
    fromArray(SPECIES, a, LIMB_5).sub(fromArray(SPECIES, b, LIMB_5)).intoArray(out, LIMB_5);
  }

  final void toMontgomery(double[] out, double[] a) {
    multiply(out, a, radixSquared);
  }

  final void fromMontgomery(double[] out, double[] a) {
    multiply(out, a, ONE);
  }

  /** Returns the Montgomery form of {@code value} in every lane. */
  final double[] createConstant(BigInteger value) {
    return Limbs.broadcast(value.shiftLeft(LIMB_COUNT * LIMB_BITS).mod(modulus.getValue()));
  }

  /** Returns the residue of a lane, in an array that the next call overwrites. */
  final long[] getResidue(double[] a, int lane) {
    modulus.readResidue(residue, a, lane);
    return residue;
  }

  /** Returns a mask of the lanes that are multiples of the modulus. */
  final int findZeroLanes(double[] a) {
    int mask = 0;
    for (int lane = 0; lane < LANES; lane++) {
      mask |= Modulus.isZero(getResidue(a, lane)) ? 1 << lane : 0;
    }
    return mask;
  }

  final Modulus getModulus() {
    return modulus;
  }
}
