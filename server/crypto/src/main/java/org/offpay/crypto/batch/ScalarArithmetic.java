package org.offpay.crypto.batch;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static org.offpay.crypto.batch.Limbs.ARRAY_LENGTH;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.SPECIES;

import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Arithmetic modulo the group order n. It is 1% of all multiplications, so it is not unrolled. */
class ScalarArithmetic extends MontgomeryArithmetic {
  private static final double[] ORDER = Limbs.broadcast(P256.ORDER);

  /** -1/n modulo 2^48, within ±2^47. */
  private static final double NEGATED_INVERSE =
      Limbs.broadcast(P256.ORDER.negate().modInverse(BigInteger.ONE.shiftLeft(LIMB_BITS)))[0];

  private final double[] columns = new double[2 * ARRAY_LENGTH];
  private final double[] quotient = new double[LANES];

  ScalarArithmetic() {
    super(P256.ORDER);
  }

  @Override
  void multiply(double[] out, double[] a, double[] b) {
    Arrays.fill(columns, 0);
    for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
      addRow(offset, a, offset, b);
    }
    for (int offset = 0; offset < columns.length - LANES; offset += LANES) {
      carryColumn(offset);
      if (offset < ARRAY_LENGTH) {
        computeQuotient(offset);
        addRow(offset, quotient, 0, ORDER);
        carryColumn(offset);
      }
    }
    System.arraycopy(columns, ARRAY_LENGTH, out, 0, ARRAY_LENGTH);
  }

  /** Adds the product of one limb of {@code a} and all of {@code b} to the columns. */
  private void addRow(int columnOffset, double[] a, int aOffset, double[] b) {
    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector negatedScale = broadcast(SPECIES, -INVERSE_RADIX);
    DoubleVector x = fromArray(SPECIES, a, aOffset);
    for (int offset = 0; offset < ARRAY_LENGTH; offset += LANES) {
      DoubleVector y = fromArray(SPECIES, b, offset);
      DoubleVector negatedHigh = bias.sub(x.fma(y, bias));
      int column = columnOffset + offset;
      x.fma(y, negatedHigh).add(fromArray(SPECIES, columns, column)).intoArray(columns, column);
      negatedHigh
          .fma(negatedScale, fromArray(SPECIES, columns, column + LANES))
          .intoArray(columns, column + LANES);
    }
  }

  /** Finds the multiple of n that makes a carried column a multiple of 2^48. */
  private void computeQuotient(int offset) {
    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector negatedInverse = broadcast(SPECIES, NEGATED_INVERSE);
    DoubleVector column = fromArray(SPECIES, columns, offset);
    column.fma(negatedInverse, bias.sub(column.fma(negatedInverse, bias))).intoArray(quotient, 0);
  }

  private void carryColumn(int offset) {
    DoubleVector bias = broadcast(SPECIES, BIAS);
    DoubleVector column = fromArray(SPECIES, columns, offset);
    DoubleVector excess = column.add(bias).sub(bias);
    column.sub(excess).intoArray(columns, offset);
    excess
        .fma(broadcast(SPECIES, INVERSE_RADIX), fromArray(SPECIES, columns, offset + LANES))
        .intoArray(columns, offset + LANES);
  }
}
