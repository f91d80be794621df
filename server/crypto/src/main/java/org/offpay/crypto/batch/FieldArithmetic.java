package org.offpay.crypto.batch;

import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.L2D;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_MASK;
import static org.offpay.crypto.batch.Registers.DOUBLES;
import static org.offpay.crypto.batch.Registers.LONGS;
import static org.offpay.crypto.batch.Registers.PART_COUNT;
import static org.offpay.crypto.batch.Registers.UNIT_BIAS;
import static org.offpay.crypto.batch.Registers.UNIT_BIAS_BITS;
import static org.offpay.crypto.batch.Registers.getFirstLane;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * Arithmetic modulo p = 2^256 - 2^224 + 2^192 + 2^96 - 1, whose limbs are (-1, P1, 0, P3, P4).
 * Because of the -1, the Montgomery quotient m of a column is simply its low 52 bits. m * P1 is
 * split between two columns by shifts, which has a lower latency than a conversion to double.
 *
 * <p>The methods are unrolled and pass no vector to a helper, because a vector that crosses a call
 * which the compiler does not inline is allocated on the heap. A name that ends in {@code d} holds
 * the same value as a double. {@code LimbBoundsTest} proves that no caller makes a limb overflow.
 * One thread.
 */
class FieldArithmetic extends MontgomeryArithmetic {
  static final int P1_SHIFT = 44;
  static final int P3_SHIFT = 36;
  static final int TOP_LIMB_BITS = 48;
  static final long P1 = 1L << P1_SHIFT;
  static final long P3 = 1L << P3_SHIFT;
  static final long P4 = (1L << TOP_LIMB_BITS) - (1L << 16);

  private final double[] aDoubles = new double[Limbs.LIMB_COUNT * LANES];
  private final double[] bDoubles = new double[aDoubles.length];

  FieldArithmetic() {
    super(P256.FIELD_PRIME);
  }

  @Override
  void multiply(long[] out, long[] a, long[] b) {
    if (PART_COUNT > 1) {
      Registers.convertLimbs(aDoubles, a);
      Registers.convertLimbs(bDoubles, b);
    }
    for (int part = 0; part < PART_COUNT; part++) {
      multiplyPart(out, a, b, part);
    }
  }

  private void multiplyPart(long[] out, long[] a, long[] b, int part) {
    int lane = getFirstLane(part);
    LongVector a0 = fromArray(LONGS, a, lane);
    LongVector a1 = fromArray(LONGS, a, LANES + lane);
    LongVector a2 = fromArray(LONGS, a, 2 * LANES + lane);
    LongVector a3 = fromArray(LONGS, a, 3 * LANES + lane);
    LongVector a4 = fromArray(LONGS, a, 4 * LANES + lane);
    LongVector b0 = fromArray(LONGS, b, lane);
    LongVector b1 = fromArray(LONGS, b, LANES + lane);
    LongVector b2 = fromArray(LONGS, b, 2 * LANES + lane);
    LongVector b3 = fromArray(LONGS, b, 3 * LANES + lane);
    LongVector b4 = fromArray(LONGS, b, 4 * LANES + lane);
    DoubleVector a0d =
        PART_COUNT == 1
            ? (DoubleVector) a0.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, lane);
    DoubleVector a1d =
        PART_COUNT == 1
            ? (DoubleVector) a1.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, LANES + lane);
    DoubleVector a2d =
        PART_COUNT == 1
            ? (DoubleVector) a2.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 2 * LANES + lane);
    DoubleVector a3d =
        PART_COUNT == 1
            ? (DoubleVector) a3.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 3 * LANES + lane);
    DoubleVector a4d =
        PART_COUNT == 1
            ? (DoubleVector) a4.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 4 * LANES + lane);
    DoubleVector b0d =
        PART_COUNT == 1
            ? (DoubleVector) b0.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, bDoubles, lane);
    DoubleVector b1d =
        PART_COUNT == 1
            ? (DoubleVector) b1.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, bDoubles, LANES + lane);
    DoubleVector b2d =
        PART_COUNT == 1
            ? (DoubleVector) b2.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, bDoubles, 2 * LANES + lane);
    DoubleVector b3d =
        PART_COUNT == 1
            ? (DoubleVector) b3.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, bDoubles, 3 * LANES + lane);
    DoubleVector b4d =
        PART_COUNT == 1
            ? (DoubleVector) b4.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, bDoubles, 4 * LANES + lane);
    DoubleVector bias = DoubleVector.broadcast(DOUBLES, BIAS);
    DoubleVector p3d = DoubleVector.broadcast(DOUBLES, (double) P3);
    DoubleVector p4d = DoubleVector.broadcast(DOUBLES, (double) P4);
    LongVector p4 = LongVector.broadcast(LONGS, P4);
    LongVector mask = LongVector.broadcast(LONGS, LIMB_MASK);
    LongVector carryBias = LongVector.broadcast(LONGS, CARRY_BIAS);
    LongVector unitBiasBits = LongVector.broadcast(LONGS, UNIT_BIAS_BITS);
    DoubleVector unitBias = DoubleVector.broadcast(DOUBLES, UNIT_BIAS);

    LongVector low = a0.mul(b0);
    LongVector high = a0d.fma(b0d, bias).reinterpretAsLongs();
    LongVector error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m0 = low.and(mask);
    DoubleVector m0d = m0.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = a0.mul(b1).add(a1.mul(b0));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(m0.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = a1d.fma(b0d, a0d.fma(b1d, bias)).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m1 = low.and(mask);
    DoubleVector m1d = m1.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = a0.mul(b2).add(a1.mul(b1)).add(a2.mul(b0));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m0.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m1.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = a2d.fma(b0d, a1d.fma(b1d, a0d.fma(b2d, bias))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m2 = low.and(mask);
    DoubleVector m2d = m2.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low =
        a0.mul(b3).add(a1.mul(b2)).add(a2.mul(b1)).add(a3.mul(b0)).add(m0.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m1.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m2.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m0d.fma(p3d, a3d.fma(b0d, a2d.fma(b1d, a1d.fma(b2d, a0d.fma(b3d, bias)))))
            .reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m3 = low.and(mask);
    DoubleVector m3d = m3.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low =
        a0.mul(b4)
            .add(a1.mul(b3))
            .add(a2.mul(b2))
            .add(a3.mul(b1))
            .add(a4.mul(b0))
            .add(m0.mul(p4))
            .add(m1.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m2.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m3.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m1d.fma(
                p3d,
                m0d.fma(
                    p4d,
                    a4d.fma(b0d, a3d.fma(b1d, a2d.fma(b2d, a1d.fma(b3d, a0d.fma(b4d, bias)))))))
            .reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m4 = low.and(mask);
    DoubleVector m4d = m4.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low =
        a1.mul(b4)
            .add(a2.mul(b3))
            .add(a3.mul(b2))
            .add(a4.mul(b1))
            .add(m1.mul(p4))
            .add(m2.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m3.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m4.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m2d.fma(p3d, m1d.fma(p4d, a4d.fma(b1d, a3d.fma(b2d, a2d.fma(b3d, a1d.fma(b4d, bias))))))
            .reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, lane);

    low =
        a2.mul(b4).add(a3.mul(b3)).add(a4.mul(b2)).add(m2.mul(p4)).add(m3.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(m4.lanewise(LSHR, LIMB_BITS - P1_SHIFT));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m3d.fma(p3d, m2d.fma(p4d, a4d.fma(b2d, a3d.fma(b3d, a2d.fma(b4d, bias)))))
            .reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, LANES + lane);

    low = a3.mul(b4).add(a4.mul(b3)).add(m3.mul(p4)).add(m4.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m4d.fma(p3d, m3d.fma(p4d, a4d.fma(b3d, a3d.fma(b4d, bias)))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, 2 * LANES + lane);

    low = a4.mul(b4).add(m4.mul(p4));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m4d.fma(p4d, a4d.fma(b4d, bias)).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, 3 * LANES + lane);
    high.lanewise(LSHL, CARRY_SHIFT)
        .sub(carryBias)
        .add(error.lanewise(ASHR, LIMB_BITS))
        .intoArray(out, 4 * LANES + lane);
  }

  /** As {@link #multiply}, with 15 limb products instead of 25. */
  void square(long[] out, long[] a) {
    if (PART_COUNT > 1) {
      Registers.convertLimbs(aDoubles, a);
    }
    for (int part = 0; part < PART_COUNT; part++) {
      squarePart(out, a, part);
    }
  }

  private void squarePart(long[] out, long[] a, int part) {
    int lane = getFirstLane(part);
    LongVector a0 = fromArray(LONGS, a, lane);
    LongVector a1 = fromArray(LONGS, a, LANES + lane);
    LongVector a2 = fromArray(LONGS, a, 2 * LANES + lane);
    LongVector a3 = fromArray(LONGS, a, 3 * LANES + lane);
    LongVector a4 = fromArray(LONGS, a, 4 * LANES + lane);
    DoubleVector a0d =
        PART_COUNT == 1
            ? (DoubleVector) a0.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, lane);
    DoubleVector a1d =
        PART_COUNT == 1
            ? (DoubleVector) a1.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, LANES + lane);
    DoubleVector a2d =
        PART_COUNT == 1
            ? (DoubleVector) a2.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 2 * LANES + lane);
    DoubleVector a3d =
        PART_COUNT == 1
            ? (DoubleVector) a3.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 3 * LANES + lane);
    DoubleVector a4d =
        PART_COUNT == 1
            ? (DoubleVector) a4.convertShape(L2D, DOUBLES, 0)
            : DoubleVector.fromArray(DOUBLES, aDoubles, 4 * LANES + lane);
    LongVector twiceA0 = a0.add(a0);
    LongVector twiceA1 = a1.add(a1);
    LongVector twiceA2 = a2.add(a2);
    LongVector twiceA3 = a3.add(a3);
    DoubleVector twiceA0d = a0d.add(a0d);
    DoubleVector twiceA1d = a1d.add(a1d);
    DoubleVector twiceA2d = a2d.add(a2d);
    DoubleVector twiceA3d = a3d.add(a3d);
    DoubleVector bias = DoubleVector.broadcast(DOUBLES, BIAS);
    DoubleVector p3d = DoubleVector.broadcast(DOUBLES, (double) P3);
    DoubleVector p4d = DoubleVector.broadcast(DOUBLES, (double) P4);
    LongVector p4 = LongVector.broadcast(LONGS, P4);
    LongVector mask = LongVector.broadcast(LONGS, LIMB_MASK);
    LongVector carryBias = LongVector.broadcast(LONGS, CARRY_BIAS);
    LongVector unitBiasBits = LongVector.broadcast(LONGS, UNIT_BIAS_BITS);
    DoubleVector unitBias = DoubleVector.broadcast(DOUBLES, UNIT_BIAS);

    LongVector low = a0.mul(a0);
    LongVector high = a0d.fma(a0d, bias).reinterpretAsLongs();
    LongVector error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m0 = low.and(mask);
    DoubleVector m0d = m0.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = twiceA0.mul(a1);
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(m0.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = twiceA0d.fma(a1d, bias).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m1 = low.and(mask);
    DoubleVector m1d = m1.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = twiceA0.mul(a2).add(a1.mul(a1));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m0.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m1.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = a1d.fma(a1d, twiceA0d.fma(a2d, bias)).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m2 = low.and(mask);
    DoubleVector m2d = m2.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = twiceA0.mul(a3).add(twiceA1.mul(a2)).add(m0.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m1.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m2.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m0d.fma(p3d, twiceA1d.fma(a2d, twiceA0d.fma(a3d, bias))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m3 = low.and(mask);
    DoubleVector m3d = m3.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low =
        twiceA0
            .mul(a4)
            .add(twiceA1.mul(a3))
            .add(a2.mul(a2))
            .add(m0.mul(p4))
            .add(m1.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m2.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m3.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m1d.fma(p3d, m0d.fma(p4d, a2d.fma(a2d, twiceA1d.fma(a3d, twiceA0d.fma(a4d, bias)))))
            .reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    LongVector m4 = low.and(mask);
    DoubleVector m4d = m4.or(unitBiasBits).reinterpretAsDoubles().sub(unitBias);

    low = twiceA1.mul(a4).add(twiceA2.mul(a3)).add(m1.mul(p4)).add(m2.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low =
        low.add(m3.lanewise(LSHR, LIMB_BITS - P1_SHIFT)).add(m4.lanewise(LSHL, P1_SHIFT).and(mask));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high =
        m2d.fma(p3d, m1d.fma(p4d, twiceA2d.fma(a3d, twiceA1d.fma(a4d, bias)))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, lane);

    low = twiceA2.mul(a4).add(a3.mul(a3)).add(m2.mul(p4)).add(m3.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(m4.lanewise(LSHR, LIMB_BITS - P1_SHIFT));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m3d.fma(p3d, m2d.fma(p4d, a3d.fma(a3d, twiceA2d.fma(a4d, bias)))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, LANES + lane);

    low = twiceA3.mul(a4).add(m3.mul(p4)).add(m4.lanewise(LSHL, P3_SHIFT));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m4d.fma(p3d, m3d.fma(p4d, twiceA3d.fma(a4d, bias))).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, 2 * LANES + lane);

    low = a4.mul(a4).add(m4.mul(p4));
    low = low.add(high.lanewise(LSHL, CARRY_SHIFT).sub(carryBias));
    low = low.add(error.lanewise(ASHR, LIMB_BITS));
    high = m4d.fma(p4d, a4d.fma(a4d, bias)).reinterpretAsLongs();
    error = low.sub(high.lanewise(LSHL, HIGH_SHIFT));
    low.and(mask).intoArray(out, 3 * LANES + lane);
    high.lanewise(LSHL, CARRY_SHIFT)
        .sub(carryBias)
        .add(error.lanewise(ASHR, LIMB_BITS))
        .intoArray(out, 4 * LANES + lane);
  }

  /** Computes {@code aFactor * a + bFactor * b} for small factors, reduced to about [0, 2^256). */
  void combine(long[] out, long aFactor, long[] a, long bFactor, long[] b) {
    for (int part = 0; part < PART_COUNT; part++) {
      combinePart(out, aFactor, a, bFactor, b, part);
    }
  }

  private static void combinePart(
      long[] out, long aFactor, long[] a, long bFactor, long[] b, int part) {
    int lane = getFirstLane(part);
    LongVector u = LongVector.broadcast(LONGS, aFactor);
    LongVector v = LongVector.broadcast(LONGS, bFactor);
    LongVector t0 = fromArray(LONGS, a, lane).mul(u).add(fromArray(LONGS, b, lane).mul(v));
    LongVector t1 =
        fromArray(LONGS, a, LANES + lane).mul(u).add(fromArray(LONGS, b, LANES + lane).mul(v));
    LongVector t2 =
        fromArray(LONGS, a, 2 * LANES + lane)
            .mul(u)
            .add(fromArray(LONGS, b, 2 * LANES + lane).mul(v));
    LongVector t3 =
        fromArray(LONGS, a, 3 * LANES + lane)
            .mul(u)
            .add(fromArray(LONGS, b, 3 * LANES + lane).mul(v));
    LongVector t4 =
        fromArray(LONGS, a, 4 * LANES + lane)
            .mul(u)
            .add(fromArray(LONGS, b, 4 * LANES + lane).mul(v));

    LongVector quotient = t4.lanewise(ASHR, TOP_LIMB_BITS);
    t0 = t0.add(quotient);
    t1 = t1.sub(quotient.lanewise(LSHL, P1_SHIFT));
    t3 = t3.sub(quotient.lanewise(LSHL, P3_SHIFT));
    t4 = t4.sub(quotient.mul(LongVector.broadcast(LONGS, P4)));

    LongVector mask = LongVector.broadcast(LONGS, LIMB_MASK);
    t0.and(mask).intoArray(out, lane);
    t1.and(mask).add(t0.lanewise(ASHR, LIMB_BITS)).intoArray(out, LANES + lane);
    t2.and(mask).add(t1.lanewise(ASHR, LIMB_BITS)).intoArray(out, 2 * LANES + lane);
    t3.and(mask).add(t2.lanewise(ASHR, LIMB_BITS)).intoArray(out, 3 * LANES + lane);
    t4.add(t3.lanewise(ASHR, LIMB_BITS)).intoArray(out, 4 * LANES + lane);
  }
}
