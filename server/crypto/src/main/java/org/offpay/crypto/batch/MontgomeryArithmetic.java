package org.offpay.crypto.batch;

import static jdk.incubator.vector.DoubleVector.fromArray;
import static org.offpay.crypto.batch.Limbs.LANES;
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
    fromArray(SPECIES, a, 0).add(fromArray(SPECIES, b, 0)).intoArray(out, 0);
    fromArray(SPECIES, a, LANES).add(fromArray(SPECIES, b, LANES)).intoArray(out, LANES);
    fromArray(SPECIES, a, 2 * LANES)
        .add(fromArray(SPECIES, b, 2 * LANES))
        .intoArray(out, 2 * LANES);
    fromArray(SPECIES, a, 3 * LANES)
        .add(fromArray(SPECIES, b, 3 * LANES))
        .intoArray(out, 3 * LANES);
    fromArray(SPECIES, a, 4 * LANES)
        .add(fromArray(SPECIES, b, 4 * LANES))
        .intoArray(out, 4 * LANES);
    fromArray(SPECIES, a, 5 * LANES)
        .add(fromArray(SPECIES, b, 5 * LANES))
        .intoArray(out, 5 * LANES);
  }

  /** Subtracts reduced elements without carrying. */
  void subtract(double[] out, double[] a, double[] b) {
    fromArray(SPECIES, a, 0).sub(fromArray(SPECIES, b, 0)).intoArray(out, 0);
    fromArray(SPECIES, a, LANES).sub(fromArray(SPECIES, b, LANES)).intoArray(out, LANES);
    fromArray(SPECIES, a, 2 * LANES)
        .sub(fromArray(SPECIES, b, 2 * LANES))
        .intoArray(out, 2 * LANES);
    fromArray(SPECIES, a, 3 * LANES)
        .sub(fromArray(SPECIES, b, 3 * LANES))
        .intoArray(out, 3 * LANES);
    fromArray(SPECIES, a, 4 * LANES)
        .sub(fromArray(SPECIES, b, 4 * LANES))
        .intoArray(out, 4 * LANES);
    fromArray(SPECIES, a, 5 * LANES)
        .sub(fromArray(SPECIES, b, 5 * LANES))
        .intoArray(out, 5 * LANES);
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
