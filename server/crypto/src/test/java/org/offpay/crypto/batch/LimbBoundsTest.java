package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Proves by induction that the arithmetic is exact. An element is <em>reduced</em> if the
 * magnitudes of its limbs are within {@link #REDUCED}, and a <em>sum</em> if it is the sum or
 * difference of two reduced elements. Bounds on magnitudes show that each kernel maps sums exactly
 * to a reduced element, and a trace of the real formulas shows that they pass no other operands.
 */
class LimbBoundsTest {
  private static final int TOP_LIMB = LIMB_COUNT - 1;
  private static final long HALF_RADIX = 1L << (LIMB_BITS - 1);
  private static final long MAX_EXACT_INTEGER = 1L << 53;
  private static final long[] REDUCED = createBounds(HALF_RADIX + (1 << 6), 1 << 21);
  private static final long[] SUM = Arrays.stream(REDUCED).map(limb -> 2 * limb).toArray();
  private static final long[] PRIME_LIMBS = {
    -1, 0, 1, 0, (long) FieldArithmetic.P4, (long) FieldArithmetic.P5
  };

  private final FieldArithmetic field = new FieldArithmetic();
  private final ScalarArithmetic scalars = new ScalarArithmetic();
  private final Random random = new Random(1);

  /** A square has the same products, with pairs merged into one. */
  @Test
  void fieldMultiply_sums_isExactAndReduced() {
    assertThat(computeValue(PRIME_LIMBS)).isEqualTo(P256.FIELD_PRIME);
    long[] columns = new long[2 * LIMB_COUNT];
    for (int index = 0; index < columns.length - 1; index++) {
      List<BigInteger> products = listProducts(SUM, SUM, index);
      for (int limb = 4; limb < LIMB_COUNT; limb++) {
        products.add(multiplyMagnitudes(getQuotient(columns, index - limb), PRIME_LIMBS[limb]));
      }
      columns[index] += products.size() * HALF_RADIX + getQuotient(columns, index - 2);
      columns[index + 1] = boundCarry(products);
    }
    assertCarryReduces(Arrays.copyOfRange(columns, LIMB_COUNT, columns.length));
    assertThat(Arrays.stream(columns).max().orElseThrow()).isLessThan(MAX_EXACT_INTEGER);
  }

  @Test
  void scalarMultiply_sums_isExactAndReduced() {
    assertThat(boundScalarProductTopLimb()).isLessThanOrEqualTo(REDUCED[TOP_LIMB]);
  }

  /** Also asserts that every column is exact. The other limbs end with a carry. */
  private static long boundScalarProductTopLimb() {
    long[] quotients = createBounds(HALF_RADIX, HALF_RADIX);
    long[] orderLimbs = readLimbs(Limbs.broadcast(P256.ORDER), 0);
    long carry = 0;
    for (int index = 0; index < 2 * LIMB_COUNT - 1; index++) {
      List<BigInteger> products = listProducts(SUM, SUM, index);
      products.addAll(listProducts(quotients, orderLimbs, index));
      long column = carry + products.size() * HALF_RADIX;
      assertThat(column).isLessThan(MAX_EXACT_INTEGER);
      // A low column is carried twice.
      carry = 2 * boundExcess(column);
      carry += products.stream().mapToLong(product -> boundCarry(List.of(product))).sum();
    }
    return carry;
  }

  @Test
  void subtractAndReduce_sums_isExactAndReduced() {
    long quotient = 2 * SUM[TOP_LIMB] / PRIME_LIMBS[TOP_LIMB] + 1;
    long[] columns = new long[LIMB_COUNT];
    Arrays.setAll(columns, limb -> 2 * SUM[limb] + quotient * Math.abs(PRIME_LIMBS[limb]));
    columns[TOP_LIMB] = PRIME_LIMBS[TOP_LIMB] / 2;
    assertCarryReduces(columns);
  }

  /** Each slot adds three products to the offset. */
  @Test
  void computeGeneratorDigits_fullBatch_isInRangeOfReduceToResidue() {
    long termCount = 3L * BatchEquation.CAPACITY + 2;
    assertThat(termCount * REDUCED[0]).isLessThan(1L << 60);
    assertThat(termCount * (boundScalarProductTopLimb() + 1)).isLessThan(1L << (268 - 240));
  }

  /** The formulas do not branch on values, so one batch with a failure runs all of them. */
  @Test
  void findValidSignatures_everyFormula_passesBoundedOperands() {
    var trace = new OperandTrace();
    List<HintedSignature> signatures = new SampleSignatures(1).createValid(63);
    signatures.set(20, SampleSignatures.forgeMessage(signatures.get(20)));
    var equation = new BatchEquation(trace.field, trace.scalars, SampleSignatures.BLINDING, random);

    assertThat(equation.findValidSignatures(signatures).cardinality()).isEqualTo(57);
    assertThat(trace.operationCount).isGreaterThan(10_000);
  }

  @Test
  void kernels_operandsAtTheirBounds_agreeWithBigInteger() {
    double[] result = Limbs.allocate();
    for (int round = 0; round < 10_000; round++) {
      double[] a = drawSum(round % 3);
      double[] b = drawSum(round / 3 % 3);
      int lane = round % LANES;
      BigInteger x = computeValue(readLimbs(a, lane));
      BigInteger y = computeValue(readLimbs(b, lane));
      int radixBits = LIMB_COUNT * LIMB_BITS;
      field.multiply(result, a, b);
      assertResult(field, result, lane, radixBits, x.multiply(y));
      field.square(result, a);
      assertResult(field, result, lane, radixBits, x.multiply(x));
      field.subtractAndReduce(result, a, b);
      assertResult(field, result, lane, 0, x.subtract(y));
      scalars.multiply(result, a, b);
      assertResult(scalars, result, lane, radixBits, x.multiply(y));
    }
  }

  @Test
  void decodeLane_everyPatternOfExtremeLimbs_isExactAndReduced() {
    long[] choices = {0, HALF_RADIX - 1, HALF_RADIX, Limbs.LIMB_MASK};
    for (int pattern = 0; pattern < 1 << (2 * LIMB_COUNT); pattern++) {
      long[] limbs = new long[LIMB_COUNT];
      for (int limb = 0; limb < LIMB_COUNT; limb++) {
        limbs[limb] = choices[(pattern >>> (2 * limb)) & 3];
      }
      limbs[TOP_LIMB] >>>= 32;
      long[] decoded = readLimbs(Limbs.broadcast(computeValue(limbs)), LANES - 1);

      assertThat(computeValue(decoded)).isEqualTo(computeValue(limbs));
      assertReduced(decoded);
    }
  }

  @Test
  void reduceToResidue_nearMultiplesOfModulusAndOfRadix_agreesWithBigInteger() {
    for (Modulus modulus : List.of(field.getModulus(), scalars.getModulus())) {
      for (BigInteger base : List.of(modulus.getValue(), BigInteger.ONE.shiftLeft(256))) {
        for (int factor : new int[] {0, 1, -1, 2, -2, 4_095, -4_095}) {
          for (int offset = -1; offset <= 1; offset++) {
            BigInteger value =
                base.multiply(BigInteger.valueOf(factor)).add(BigInteger.valueOf(offset));
            long[] limbs = splitRedundantly(value);

            modulus.reduceToResidue(limbs);

            assertThat(computeValue(limbs)).isEqualTo(value.mod(modulus.getValue()));
            assertThat(Arrays.stream(limbs)).allMatch(limb -> limb >>> LIMB_BITS == 0);
          }
        }
      }
    }
  }

  private static long getQuotient(long[] columns, int index) {
    return index >= 0 && index < LIMB_COUNT ? columns[index] : 0;
  }

  private static List<BigInteger> listProducts(long[] a, long[] b, int column) {
    List<BigInteger> products = new ArrayList<>();
    for (int limb = Math.max(0, column - TOP_LIMB); limb <= Math.min(TOP_LIMB, column); limb++) {
      products.add(multiplyMagnitudes(a[limb], b[column - limb]));
    }
    return products;
  }

  private static BigInteger multiplyMagnitudes(long a, long b) {
    return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b)).abs();
  }

  /** Bounds a chain of rounded sums, and asserts that each is rounded to a multiple of 2^48. */
  private static long boundCarry(List<BigInteger> products) {
    long carry =
        products.stream().mapToLong(term -> term.shiftRight(LIMB_BITS).longValueExact() + 1).sum();
    for (double deviation : new double[] {0x1p48 * carry, -0x1p48 * carry}) {
      assertThat(Math.ulp(MontgomeryArithmetic.BIAS + deviation)).isEqualTo(0x1p48);
    }
    return carry;
  }

  private static long boundExcess(long column) {
    return (column >> LIMB_BITS) + 1;
  }

  private static void assertCarryReduces(long[] columns) {
    long[] result = new long[LIMB_COUNT];
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      assertThat(columns[limb]).isLessThan(MAX_EXACT_INTEGER);
      long remainder = limb == TOP_LIMB ? columns[limb] : HALF_RADIX;
      result[limb] = remainder + (limb == 0 ? 0 : boundExcess(columns[limb - 1]));
    }
    assertReduced(result);
  }

  private static void assertReduced(long[] limbs) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      assertThat(limbs[limb]).as("limb %d", limb).isBetween(-REDUCED[limb], REDUCED[limb]);
    }
  }

  /** Asserts that a lane is reduced, and times 2^{@code shift} congruent to {@code expected}. */
  private static void assertResult(
      MontgomeryArithmetic arithmetic, double[] result, int lane, int shift, BigInteger expected) {
    BigInteger modulus = arithmetic.getModulus().getValue();
    long[] limbs = readLimbs(result, lane);
    assertReduced(limbs);
    assertThat(computeValue(limbs).shiftLeft(shift).subtract(expected).mod(modulus)).isZero();
    assertThat(computeValue(arithmetic.getResidue(result, lane)))
        .isEqualTo(computeValue(limbs).mod(modulus));
  }

  private static long[] createBounds(long limbMagnitude, long topLimbMagnitude) {
    long[] bounds = new long[LIMB_COUNT];
    Arrays.fill(bounds, limbMagnitude);
    bounds[TOP_LIMB] = topLimbMagnitude;
    return bounds;
  }

  /** Throws if a limb is not an integer. */
  private static long[] readLimbs(double[] element, int lane) {
    return IntStream.range(0, LIMB_COUNT)
        .mapToLong(limb -> new BigDecimal(element[limb * LANES + lane]).longValueExact())
        .toArray();
  }

  private static BigInteger computeValue(long[] limbs) {
    BigInteger value = BigInteger.ZERO;
    for (int limb = TOP_LIMB; limb >= 0; limb--) {
      value = value.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[limb]));
    }
    return value;
  }

  /** Returns limbs of up to 2^60 with that value. */
  private long[] splitRedundantly(BigInteger value) {
    long[] limbs = new long[LIMB_COUNT];
    limbs[TOP_LIMB] = value.shiftRight(TOP_LIMB * LIMB_BITS).longValueExact();
    for (int limb = 0; limb < TOP_LIMB; limb++) {
      long borrow = random.nextLong(-4_094, 4_094);
      limbs[limb] += value.shiftRight(limb * LIMB_BITS).longValue() & Limbs.LIMB_MASK;
      limbs[limb] += borrow << LIMB_BITS;
      limbs[limb + 1] -= borrow;
    }
    return limbs;
  }

  /** Modes 1 and 2 put all limbs near the upper or lower bound, so that no products cancel. */
  private double[] drawSum(int mode) {
    double[] limbs = Limbs.allocate();
    for (int index = 0; index < limbs.length; index++) {
      long max = SUM[index / LANES];
      long nearMax = max - (random.nextLong(max) >> random.nextInt(8, 48));
      long[] choices = {0, 1, -1, max, -max, max / 2, nearMax, random.nextLong(-max, max)};
      long[] modes = {choices[Math.min(random.nextInt(12), choices.length - 1)], nearMax, -nearMax};
      limbs[index] = (double) modes[mode];
    }
    return limbs;
  }

  /**
   * Tracks which arrays hold sums by the operation that last wrote them, regardless of values.
   * Arrays that no kernel wrote hold inputs, constants or copies of points, which are reduced.
   */
  private static final class OperandTrace {
    private final Set<double[]> sums = Collections.newSetFromMap(new IdentityHashMap<>());
    int operationCount;

    final FieldArithmetic field =
        new FieldArithmetic() {
          @Override
          void multiply(double[] out, double[] a, double[] b) {
            super.multiply(recordReduced(out), a, b);
          }

          @Override
          void square(double[] out, double[] a) {
            super.square(recordReduced(out), a);
          }

          @Override
          void add(double[] out, double[] a, double[] b) {
            super.add(recordSum(out, a, b), a, b);
          }

          @Override
          void subtract(double[] out, double[] a, double[] b) {
            super.subtract(recordSum(out, a, b), a, b);
          }

          @Override
          void subtractAndReduce(double[] out, double[] a, double[] b) {
            super.subtractAndReduce(recordReduced(out), a, b);
          }
        };

    final ScalarArithmetic scalars =
        new ScalarArithmetic() {
          @Override
          void multiply(double[] out, double[] a, double[] b) {
            super.multiply(recordReduced(out), a, b);
          }

          @Override
          void add(double[] out, double[] a, double[] b) {
            super.add(recordSum(out, a, b), a, b);
          }

          @Override
          void subtract(double[] out, double[] a, double[] b) {
            super.subtract(recordSum(out, a, b), a, b);
          }
        };

    private double[] recordSum(double[] out, double[] a, double[] b) {
      assertThat(sums.contains(a) || sums.contains(b)).as("an operand is a sum").isFalse();
      sums.add(out);
      operationCount++;
      return out;
    }

    private double[] recordReduced(double[] out) {
      sums.remove(out);
      operationCount++;
      return out;
    }
  }
}
