package org.offpay.crypto.batch;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * Arithmetic modulo p = 2^256 - 2^224 + 2^192 + 2^96 - 1, whose limbs are (-1, 0, 1, 0, P4, P5).
 * Because of the -1, the Montgomery quotient m of a column is the column itself: adding m * p
 * cancels it without a carry.
 *
 * <p>The methods are unrolled and pass no vector to a helper, because a vector that crosses a call
 * which the compiler does not inline is allocated on the heap.
 */
class FieldArithmetic extends MontgomeryArithmetic {
  static final double P4 = 1 - 0x1p32;
  static final double P5 = 0x1p16;

  /** Adding and subtracting this rounds to an integer. */
  private static final double INTEGER_BIAS = 0x1.8p52;

  FieldArithmetic() {
    super(P256.FIELD_PRIME);
  }

  /**
   * Each paragraph sums one column of a * b + m * p. Columns 0 to 5 become m. Columns 6 to 10
   * become the result, after each has passed its {@code excess}, a multiple of 2^48, to the next.
   */
  @Override
  void multiply(double[] out, double[] a, double[] b) {
    DoubleVector a0 = fromArray(SPECIES, a, 0);
    DoubleVector a1 = fromArray(SPECIES, a, LANES);
    DoubleVector a2 = fromArray(SPECIES, a, 2 * LANES);
    DoubleVector a3 = fromArray(SPECIES, a, 3 * LANES);
    DoubleVector a4 = fromArray(SPECIES, a, 4 * LANES);
    DoubleVector a5 = fromArray(SPECIES, a, 5 * LANES);
    DoubleVector b0 = fromArray(SPECIES, b, 0);
    DoubleVector b1 = fromArray(SPECIES, b, LANES);
    DoubleVector b2 = fromArray(SPECIES, b, 2 * LANES);
    DoubleVector b3 = fromArray(SPECIES, b, 3 * LANES);
    DoubleVector b4 = fromArray(SPECIES, b, 4 * LANES);
    DoubleVector b5 = fromArray(SPECIES, b, 5 * LANES);
    DoubleVector p4 = broadcast(SPECIES, P4);
    DoubleVector p5 = broadcast(SPECIES, P5);
    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector scale = broadcast(SPECIES, INVERSE_RADIX);
    DoubleVector carryBias = broadcast(SPECIES, CARRY_BIAS);

    DoubleVector h1 = a0.fma(b0, bias);
    DoubleVector m0 = a0.fma(b0, bias.sub(h1));
    DoubleVector carry = h1.fma(scale, carryBias);

    h1 = a0.fma(b1, bias);
    DoubleVector h2 = a1.fma(b0, h1);
    DoubleVector m1 = a0.fma(b1, bias.sub(h1)).add(a1.fma(b0, h1.sub(h2))).add(carry);
    carry = h2.fma(scale, carryBias);

    h1 = a0.fma(b2, bias);
    h2 = a1.fma(b1, h1);
    DoubleVector h3 = a2.fma(b0, h2);
    DoubleVector m2 =
        a0.fma(b2, bias.sub(h1))
            .add(a1.fma(b1, h1.sub(h2)))
            .add(a2.fma(b0, h2.sub(h3)))
            .add(m0)
            .add(carry);
    carry = h3.fma(scale, carryBias);

    h1 = a0.fma(b3, bias);
    h2 = a1.fma(b2, h1);
    h3 = a2.fma(b1, h2);
    DoubleVector h4 = a3.fma(b0, h3);
    DoubleVector m3 =
        a0.fma(b3, bias.sub(h1))
            .add(a1.fma(b2, h1.sub(h2)))
            .add(a2.fma(b1, h2.sub(h3)))
            .add(a3.fma(b0, h3.sub(h4)))
            .add(m1)
            .add(carry);
    carry = h4.fma(scale, carryBias);

    h1 = a0.fma(b4, bias);
    h2 = a1.fma(b3, h1);
    h3 = a2.fma(b2, h2);
    h4 = a3.fma(b1, h3);
    DoubleVector h5 = a4.fma(b0, h4);
    DoubleVector h6 = m0.fma(p4, h5);
    DoubleVector m4 =
        a0.fma(b4, bias.sub(h1))
            .add(a1.fma(b3, h1.sub(h2)))
            .add(a2.fma(b2, h2.sub(h3)))
            .add(a3.fma(b1, h3.sub(h4)))
            .add(a4.fma(b0, h4.sub(h5)))
            .add(m0.fma(p4, h5.sub(h6)))
            .add(m2)
            .add(carry);
    carry = h6.fma(scale, carryBias);

    h1 = a0.fma(b5, bias);
    h2 = a1.fma(b4, h1);
    h3 = a2.fma(b3, h2);
    h4 = a3.fma(b2, h3);
    h5 = a4.fma(b1, h4);
    h6 = a5.fma(b0, h5);
    DoubleVector h7 = m0.fma(p5, h6);
    DoubleVector h8 = m1.fma(p4, h7);
    DoubleVector m5 =
        a0.fma(b5, bias.sub(h1))
            .add(a1.fma(b4, h1.sub(h2)))
            .add(a2.fma(b3, h2.sub(h3)))
            .add(a3.fma(b2, h3.sub(h4)))
            .add(a4.fma(b1, h4.sub(h5)))
            .add(a5.fma(b0, h5.sub(h6)))
            .add(m0.fma(p5, h6.sub(h7)))
            .add(m1.fma(p4, h7.sub(h8)))
            .add(m3)
            .add(carry);
    carry = h8.fma(scale, carryBias);

    h1 = a1.fma(b5, bias);
    h2 = a2.fma(b4, h1);
    h3 = a3.fma(b3, h2);
    h4 = a4.fma(b2, h3);
    h5 = a5.fma(b1, h4);
    h6 = m1.fma(p5, h5);
    h7 = m2.fma(p4, h6);
    DoubleVector column =
        a1.fma(b5, bias.sub(h1))
            .add(a2.fma(b4, h1.sub(h2)))
            .add(a3.fma(b3, h2.sub(h3)))
            .add(a4.fma(b2, h3.sub(h4)))
            .add(a5.fma(b1, h4.sub(h5)))
            .add(m1.fma(p5, h5.sub(h6)))
            .add(m2.fma(p4, h6.sub(h7)))
            .add(m4)
            .add(carry);
    carry = h7.fma(scale, carryBias);
    DoubleVector excess0 = column.add(bias).sub(bias);
    column.sub(excess0).intoArray(out, 0);

    h1 = a2.fma(b5, bias);
    h2 = a3.fma(b4, h1);
    h3 = a4.fma(b3, h2);
    h4 = a5.fma(b2, h3);
    h5 = m2.fma(p5, h4);
    h6 = m3.fma(p4, h5);
    column =
        a2.fma(b5, bias.sub(h1))
            .add(a3.fma(b4, h1.sub(h2)))
            .add(a4.fma(b3, h2.sub(h3)))
            .add(a5.fma(b2, h3.sub(h4)))
            .add(m2.fma(p5, h4.sub(h5)))
            .add(m3.fma(p4, h5.sub(h6)))
            .add(m5)
            .add(carry);
    carry = h6.fma(scale, carryBias);
    DoubleVector excess1 = column.add(bias).sub(bias);
    excess0.fma(scale, column.sub(excess1)).intoArray(out, LANES);

    h1 = a3.fma(b5, bias);
    h2 = a4.fma(b4, h1);
    h3 = a5.fma(b3, h2);
    h4 = m3.fma(p5, h3);
    h5 = m4.fma(p4, h4);
    column =
        a3.fma(b5, bias.sub(h1))
            .add(a4.fma(b4, h1.sub(h2)))
            .add(a5.fma(b3, h2.sub(h3)))
            .add(m3.fma(p5, h3.sub(h4)))
            .add(m4.fma(p4, h4.sub(h5)))
            .add(carry);
    carry = h5.fma(scale, carryBias);
    DoubleVector excess2 = column.add(bias).sub(bias);
    excess1.fma(scale, column.sub(excess2)).intoArray(out, 2 * LANES);

    h1 = a4.fma(b5, bias);
    h2 = a5.fma(b4, h1);
    h3 = m4.fma(p5, h2);
    h4 = m5.fma(p4, h3);
    column =
        a4.fma(b5, bias.sub(h1))
            .add(a5.fma(b4, h1.sub(h2)))
            .add(m4.fma(p5, h2.sub(h3)))
            .add(m5.fma(p4, h3.sub(h4)))
            .add(carry);
    carry = h4.fma(scale, carryBias);
    DoubleVector excess3 = column.add(bias).sub(bias);
    excess2.fma(scale, column.sub(excess3)).intoArray(out, 3 * LANES);

    h1 = m5.fma(p5, bias);
    column = m5.fma(p5, bias.sub(h1)).add(a5.fma(b5, carry));
    carry = h1.fma(scale, carryBias);
    DoubleVector excess4 = column.add(bias).sub(bias);
    excess3.fma(scale, column.sub(excess4)).intoArray(out, 4 * LANES);
    excess4.fma(scale, carry).intoArray(out, 5 * LANES);
  }

  /** As {@link #multiply}, with 21 limb products instead of 36. */
  void square(double[] out, double[] a) {
    DoubleVector a0 = fromArray(SPECIES, a, 0);
    DoubleVector a1 = fromArray(SPECIES, a, LANES);
    DoubleVector a2 = fromArray(SPECIES, a, 2 * LANES);
    DoubleVector a3 = fromArray(SPECIES, a, 3 * LANES);
    DoubleVector a4 = fromArray(SPECIES, a, 4 * LANES);
    DoubleVector a5 = fromArray(SPECIES, a, 5 * LANES);
    DoubleVector twiceA0 = a0.add(a0);
    DoubleVector twiceA1 = a1.add(a1);
    DoubleVector twiceA2 = a2.add(a2);
    DoubleVector twiceA3 = a3.add(a3);
    DoubleVector twiceA4 = a4.add(a4);
    DoubleVector p4 = broadcast(SPECIES, P4);
    DoubleVector p5 = broadcast(SPECIES, P5);
    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector scale = broadcast(SPECIES, INVERSE_RADIX);
    DoubleVector carryBias = broadcast(SPECIES, CARRY_BIAS);

    DoubleVector h1 = a0.fma(a0, bias);
    DoubleVector m0 = a0.fma(a0, bias.sub(h1));
    DoubleVector carry = h1.fma(scale, carryBias);

    h1 = twiceA0.fma(a1, bias);
    DoubleVector m1 = twiceA0.fma(a1, bias.sub(h1)).add(carry);
    carry = h1.fma(scale, carryBias);

    h1 = twiceA0.fma(a2, bias);
    DoubleVector h2 = a1.fma(a1, h1);
    DoubleVector m2 = twiceA0.fma(a2, bias.sub(h1)).add(a1.fma(a1, h1.sub(h2))).add(m0).add(carry);
    carry = h2.fma(scale, carryBias);

    h1 = twiceA0.fma(a3, bias);
    h2 = twiceA1.fma(a2, h1);
    DoubleVector m3 =
        twiceA0.fma(a3, bias.sub(h1)).add(twiceA1.fma(a2, h1.sub(h2))).add(m1).add(carry);
    carry = h2.fma(scale, carryBias);

    h1 = twiceA0.fma(a4, bias);
    h2 = twiceA1.fma(a3, h1);
    DoubleVector h3 = a2.fma(a2, h2);
    DoubleVector h4 = m0.fma(p4, h3);
    DoubleVector m4 =
        twiceA0
            .fma(a4, bias.sub(h1))
            .add(twiceA1.fma(a3, h1.sub(h2)))
            .add(a2.fma(a2, h2.sub(h3)))
            .add(m0.fma(p4, h3.sub(h4)))
            .add(m2)
            .add(carry);
    carry = h4.fma(scale, carryBias);

    h1 = twiceA0.fma(a5, bias);
    h2 = twiceA1.fma(a4, h1);
    h3 = twiceA2.fma(a3, h2);
    h4 = m0.fma(p5, h3);
    DoubleVector h5 = m1.fma(p4, h4);
    DoubleVector m5 =
        twiceA0
            .fma(a5, bias.sub(h1))
            .add(twiceA1.fma(a4, h1.sub(h2)))
            .add(twiceA2.fma(a3, h2.sub(h3)))
            .add(m0.fma(p5, h3.sub(h4)))
            .add(m1.fma(p4, h4.sub(h5)))
            .add(m3)
            .add(carry);
    carry = h5.fma(scale, carryBias);

    h1 = twiceA1.fma(a5, bias);
    h2 = twiceA2.fma(a4, h1);
    h3 = a3.fma(a3, h2);
    h4 = m1.fma(p5, h3);
    h5 = m2.fma(p4, h4);
    DoubleVector column =
        twiceA1
            .fma(a5, bias.sub(h1))
            .add(twiceA2.fma(a4, h1.sub(h2)))
            .add(a3.fma(a3, h2.sub(h3)))
            .add(m1.fma(p5, h3.sub(h4)))
            .add(m2.fma(p4, h4.sub(h5)))
            .add(m4)
            .add(carry);
    carry = h5.fma(scale, carryBias);
    DoubleVector excess0 = column.add(bias).sub(bias);
    column.sub(excess0).intoArray(out, 0);

    h1 = twiceA2.fma(a5, bias);
    h2 = twiceA3.fma(a4, h1);
    h3 = m2.fma(p5, h2);
    h4 = m3.fma(p4, h3);
    column =
        twiceA2
            .fma(a5, bias.sub(h1))
            .add(twiceA3.fma(a4, h1.sub(h2)))
            .add(m2.fma(p5, h2.sub(h3)))
            .add(m3.fma(p4, h3.sub(h4)))
            .add(m5)
            .add(carry);
    carry = h4.fma(scale, carryBias);
    DoubleVector excess1 = column.add(bias).sub(bias);
    excess0.fma(scale, column.sub(excess1)).intoArray(out, LANES);

    h1 = twiceA3.fma(a5, bias);
    h2 = a4.fma(a4, h1);
    h3 = m3.fma(p5, h2);
    h4 = m4.fma(p4, h3);
    column =
        twiceA3
            .fma(a5, bias.sub(h1))
            .add(a4.fma(a4, h1.sub(h2)))
            .add(m3.fma(p5, h2.sub(h3)))
            .add(m4.fma(p4, h3.sub(h4)))
            .add(carry);
    carry = h4.fma(scale, carryBias);
    DoubleVector excess2 = column.add(bias).sub(bias);
    excess1.fma(scale, column.sub(excess2)).intoArray(out, 2 * LANES);

    h1 = twiceA4.fma(a5, bias);
    h2 = m4.fma(p5, h1);
    h3 = m5.fma(p4, h2);
    column =
        twiceA4
            .fma(a5, bias.sub(h1))
            .add(m4.fma(p5, h1.sub(h2)))
            .add(m5.fma(p4, h2.sub(h3)))
            .add(carry);
    carry = h3.fma(scale, carryBias);
    DoubleVector excess3 = column.add(bias).sub(bias);
    excess2.fma(scale, column.sub(excess3)).intoArray(out, 3 * LANES);

    h1 = m5.fma(p5, bias);
    column = m5.fma(p5, bias.sub(h1)).add(a5.fma(a5, carry));
    carry = h1.fma(scale, carryBias);
    DoubleVector excess4 = column.add(bias).sub(bias);
    excess3.fma(scale, column.sub(excess4)).intoArray(out, 4 * LANES);
    excess4.fma(scale, carry).intoArray(out, 5 * LANES);
  }

  /** Subtracts, removes the multiple of p that the top limb indicates, and carries. */
  void subtractAndReduce(double[] out, double[] a, double[] b) {
    DoubleVector t0 = fromArray(SPECIES, a, 0).sub(fromArray(SPECIES, b, 0));
    DoubleVector t1 = fromArray(SPECIES, a, LANES).sub(fromArray(SPECIES, b, LANES));
    DoubleVector t2 = fromArray(SPECIES, a, 2 * LANES).sub(fromArray(SPECIES, b, 2 * LANES));
    DoubleVector t3 = fromArray(SPECIES, a, 3 * LANES).sub(fromArray(SPECIES, b, 3 * LANES));
    DoubleVector t4 = fromArray(SPECIES, a, 4 * LANES).sub(fromArray(SPECIES, b, 4 * LANES));
    DoubleVector t5 = fromArray(SPECIES, a, 5 * LANES).sub(fromArray(SPECIES, b, 5 * LANES));

    DoubleVector integerBias = broadcast(SPECIES, INTEGER_BIAS);
    DoubleVector quotient = t5.fma(broadcast(SPECIES, 1 / P5), integerBias).sub(integerBias);
    t0 = t0.add(quotient);
    t2 = t2.sub(quotient);
    t4 = quotient.fma(broadcast(SPECIES, -P4), t4);
    t5 = quotient.fma(broadcast(SPECIES, -P5), t5);

    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector scale = broadcast(SPECIES, INVERSE_RADIX);
    DoubleVector excess0 = t0.add(bias).sub(bias);
    DoubleVector excess1 = t1.add(bias).sub(bias);
    DoubleVector excess2 = t2.add(bias).sub(bias);
    DoubleVector excess3 = t3.add(bias).sub(bias);
    DoubleVector excess4 = t4.add(bias).sub(bias);
    t0.sub(excess0).intoArray(out, 0);
    excess0.fma(scale, t1.sub(excess1)).intoArray(out, LANES);
    excess1.fma(scale, t2.sub(excess2)).intoArray(out, 2 * LANES);
    excess2.fma(scale, t3.sub(excess3)).intoArray(out, 3 * LANES);
    excess3.fma(scale, t4.sub(excess4)).intoArray(out, 4 * LANES);
    excess4.fma(scale, t5).intoArray(out, 5 * LANES);
  }
}
