package org.offpay.crypto.batch;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Limbs.LIMB_MASK;
import static org.offpay.crypto.batch.Registers.DOUBLES;
import static org.offpay.crypto.batch.Registers.LONGS;
import static org.offpay.crypto.batch.Registers.PART_COUNT;
import static org.offpay.crypto.batch.Registers.getFirstLane;

import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * Arithmetic modulo the group order n. It is 1% of all multiplications, so it is not unrolled. One
 * thread.
 */
class ScalarArithmetic extends MontgomeryArithmetic {
  private static final long[] ORDER = Limbs.broadcast(P256.ORDER);
  private static final long NEGATED_INVERSE =
      P256.ORDER.negate().modInverse(BigInteger.ONE.shiftLeft(LIMB_BITS)).longValueExact();

  private final long[] lows = new long[2 * LIMB_COUNT * LANES];
  private final double[] highs = new double[lows.length];
  private final long[] quotient = new long[LANES];
  private final double[] aDoubles = new double[LIMB_COUNT * LANES];
  private final double[] bDoubles = new double[aDoubles.length];

  ScalarArithmetic() {
    super(P256.ORDER);
  }

  @Override
  void multiply(long[] out, long[] a, long[] b) {
    Arrays.fill(lows, 0);
    Arrays.fill(highs, BIAS);
    for (int part = 0; part < PART_COUNT; part++) {
      multiplyPart(a, b, part);
    }
    System.arraycopy(lows, a.length, out, 0, out.length);
  }

  private void multiplyPart(long[] a, long[] b, int part) {
    int lane = getFirstLane(part);
    for (int offset = lane; offset < a.length; offset += LANES) {
      addRow(offset, a, offset, b);
      LongVector.fromArray(LONGS, lows, offset)
          .mul(NEGATED_INVERSE)
          .and(LIMB_MASK)
          .intoArray(quotient, 0);
      addRow(offset, quotient, 0, ORDER);
      carryColumn(offset);
    }
    for (int offset = a.length + lane; offset < lows.length - LANES; offset += LANES) {
      carryColumn(offset);
    }
  }

  /** Adds the product of one limb of {@code a} and all of {@code b} to the columns. */
  private void addRow(int columnOffset, long[] a, int aOffset, long[] b) {
    Registers.convertLimbs(aDoubles, a);
    Registers.convertLimbs(bDoubles, b);
    int lane = columnOffset % LANES;
    LongVector x = LongVector.fromArray(LONGS, a, aOffset);
    DoubleVector xd = DoubleVector.fromArray(DOUBLES, aDoubles, aOffset);
    for (int offset = 0; offset < LIMB_COUNT * LANES; offset += LANES) {
      LongVector y = LongVector.fromArray(LONGS, b, offset + lane);
      DoubleVector yd = DoubleVector.fromArray(DOUBLES, bDoubles, offset + lane);
      int column = columnOffset + offset;
      x.mul(y).add(LongVector.fromArray(LONGS, lows, column)).intoArray(lows, column);
      xd.fma(yd, DoubleVector.fromArray(DOUBLES, highs, column)).intoArray(highs, column);
    }
  }

  private void carryColumn(int offset) {
    LongVector low = LongVector.fromArray(LONGS, lows, offset);
    LongVector high = DoubleVector.fromArray(DOUBLES, highs, offset).reinterpretAsLongs();
    LongVector error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector carry =
        error.lanewise(ASHR, LIMB_BITS).add(high.lanewise(LSHL, CARRY_SHIFT).sub(CARRY_BIAS));
    low.and(LIMB_MASK).intoArray(lows, offset);
    carry.add(LongVector.fromArray(LONGS, lows, offset + LANES)).intoArray(lows, offset + LANES);
  }
}
