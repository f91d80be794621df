package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;
import static org.offpay.crypto.batch.Limbs.LIMB_MASK;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Proves by induction that no limb overflows. An element is <em>reduced</em> if it is within {@link
 * #REDUCED}, as inputs and constants are, and a <em>sum</em> if it is the sum or difference of two
 * reduced elements. Interval arithmetic shows that each kernel maps such operands exactly to a
 * reduced element, and a trace of the real formulas shows that they pass no other operands.
 */
class LimbBoundsTest {
  private static final Interval LONG_RANGE = Interval.of(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final Interval MASKED = Interval.of(0, LIMB_MASK);
  private static final int MAX_FACTOR = 9;

  private static final List<Interval> REDUCED = createBounds((1L << 52) + (1L << 10), 5L << 46);
  private static final List<Interval> SUM = REDUCED.stream().map(limb -> limb.add(limb)).toList();

  /** The product of two sums has a larger top limb, so it must not be added or subtracted. */
  private static final List<Interval> WIDE_PRODUCT = createBounds(1L << 52, 6L << 46);

  private enum Kind {
    REDUCED,
    WIDE_PRODUCT,
    SUM
  }

  @Test
  void multiply_boundedOperands_isExactAndBounded() {
    for (BigInteger modulus : List.of(P256.FIELD_PRIME, P256.ORDER)) {
      assertWithin(REDUCED, boundProduct(SUM, REDUCED, modulus));
      assertWithin(REDUCED, boundProduct(SUM, WIDE_PRODUCT, modulus));
      assertWithin(WIDE_PRODUCT, boundProduct(SUM, SUM, modulus));
    }
  }

  @Test
  void combine_sumsWithSmallFactors_isReduced() {
    Interval factors = Interval.of(-2 * MAX_FACTOR, 2 * MAX_FACTOR);
    Interval quotient = SUM.get(4).multiply(factors).shiftRight(FieldArithmetic.TOP_LIMB_BITS);
    long[] primeLimbs = {-1, FieldArithmetic.P1, 0, FieldArithmetic.P3};
    List<Interval> result = new ArrayList<>();
    Interval carry = Interval.of(0);
    for (int limb = 0; limb < 4; limb++) {
      Interval value = SUM.get(limb).multiply(factors).add(quotient.multiply(-primeLimbs[limb]));
      assertThat(LONG_RANGE.contains(value)).isTrue();
      result.add(MASKED.add(carry));
      carry = value.shiftRight(LIMB_BITS);
    }
    // t4 - quotient * P4 = (t4 mod 2^48) + quotient * (2^48 - P4)
    long topRadix = 1L << FieldArithmetic.TOP_LIMB_BITS;
    result.add(
        Interval.of(0, topRadix - 1)
            .add(quotient.multiply(topRadix - FieldArithmetic.P4))
            .add(carry));
    assertWithin(REDUCED, result);
  }

  @Test
  void fromMontgomery_sum_isBelowRadix() {
    BigInteger magnitude = BigInteger.ZERO;
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      magnitude = magnitude.add(SUM.get(limb).getMagnitude().shiftLeft(limb * LIMB_BITS));
    }
    assertThat(magnitude.bitLength()).isLessThanOrEqualTo(LIMB_COUNT * LIMB_BITS);
  }

  @Test
  void sumGeneratorScalars_largestGroup_fitsIn256Bits() {
    Interval termCount = Interval.of(0, BatchEquation.CAPACITY / LANES + 1);
    List<Interval> total =
        SUM.stream().map(limb -> termCount.multiply(limb.max().longValueExact())).toList();
    List<Interval> one = Stream.of(1, 0, 0, 0, 0).map(Interval::of).toList();
    total.forEach(limb -> assertThat(LONG_RANGE.contains(limb)).isTrue());

    assertThat(Interval.of(0, (1L << 48) - 1).contains(boundProduct(total, one, P256.ORDER).get(4)))
        .isTrue();
  }

  /** The formulas do not branch on values, so one batch with a failure runs all of them. */
  @Test
  void findValidSignatures_everyFormula_passesBoundedOperands() {
    var trace = new OperandTrace();
    List<HintedSignature> signatures = new SampleSignatures(1).createValid(45);
    signatures.set(9, SampleSignatures.forgeMessage(signatures.get(9)));
    var equation =
        new BatchEquation(trace.field, trace.scalars, SampleSignatures.BLINDING, new Random(1));

    assertThat(equation.findValidSignatures(signatures).cardinality()).isEqualTo(44);
    assertThat(trace.operationCount).isGreaterThan(10_000);
  }

  @Test
  void kernels_operandsAtTheirBounds_agreeWithBigInteger() {
    var field = new FieldArithmetic();
    var scalars = new ScalarArithmetic();
    Random random = new Random(1);
    long[][] results = Limbs.allocate(4);
    for (int round = 0; round < 20_000; round++) {
      long[] a = drawSum(random);
      long[] b = drawSum(random);
      field.multiply(results[0], a, b);
      field.square(results[1], a);
      field.combine(results[2], MAX_FACTOR, a, -MAX_FACTOR, b);
      scalars.multiply(results[3], a, b);
      int lane = round % LANES;
      BigInteger x = getLane(a, lane);
      BigInteger y = getLane(b, lane);
      assertCongruent(getLane(results[0], lane).shiftLeft(260), x.multiply(y), field);
      assertCongruent(getLane(results[1], lane).shiftLeft(260), x.multiply(x), field);
      assertCongruent(
          getLane(results[2], lane), x.subtract(y).multiply(BigInteger.valueOf(MAX_FACTOR)), field);
      assertCongruent(getLane(results[3], lane).shiftLeft(260), x.multiply(y), scalars);
    }
  }

  /** Bounds a Montgomery product, and asserts that every column's carry is recovered exactly. */
  private static List<Interval> boundProduct(
      List<Interval> a, List<Interval> b, BigInteger modulus) {
    long[] modulusLimbs =
        modulus.equals(P256.FIELD_PRIME)
            ? new long[] {-1, FieldArithmetic.P1, 0, FieldArithmetic.P3, FieldArithmetic.P4}
            : IntStream.range(0, LIMB_COUNT)
                .mapToLong(limb -> Limbs.broadcast(modulus)[limb * LANES])
                .toArray();
    List<Interval> result = new ArrayList<>(Collections.nCopies(LIMB_COUNT - 1, MASKED));
    Interval carry = Interval.of(0);
    for (int column = 0; column < 2 * LIMB_COUNT - 1; column++) {
      List<Interval> terms = new ArrayList<>();
      for (int limb = Math.max(0, column - 4); limb <= Math.min(4, column); limb++) {
        terms.add(a.get(limb).multiply(b.get(column - limb)));
        terms.add(MASKED.multiply(modulusLimbs[column - limb]));
      }
      assertColumnIsRecoverable(terms, carry);
      carry = terms.stream().reduce(carry, Interval::add).shiftRight(LIMB_BITS);
      assertThat(LONG_RANGE.contains(carry)).isTrue();
    }
    result.add(carry);
    return result;
  }

  private static void assertColumnIsRecoverable(List<Interval> terms, Interval carry) {
    BigInteger magnitude =
        terms.stream().map(Interval::getMagnitude).reduce(BigInteger.ZERO, BigInteger::add);
    // Each FMA rounds by half a unit, and each of its two operands by a relative 2^-53.
    BigInteger roundingError =
        BigInteger.valueOf(terms.size())
            .shiftLeft(MontgomeryArithmetic.HIGH_SHIFT - 1)
            .add(magnitude.shiftRight(51));
    // The double sum omits the carry, and the two parts of m * P1.
    BigInteger omitted = carry.getMagnitude().add(BigInteger.ONE.shiftLeft(LIMB_BITS + 1));
    assertThat(roundingError.add(omitted).bitLength()).isLessThan(Long.SIZE);

    double deviation = Math.nextUp(magnitude.add(roundingError).doubleValue());
    double unit = Math.scalb(1.0, MontgomeryArithmetic.HIGH_SHIFT);
    assertThat(Math.ulp(MontgomeryArithmetic.BIAS - deviation)).isEqualTo(unit);
    assertThat(Math.ulp(MontgomeryArithmetic.BIAS + deviation)).isEqualTo(unit);
  }

  private static void assertWithin(List<Interval> bounds, List<Interval> limbs) {
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      assertThat(bounds.get(limb).contains(limbs.get(limb)))
          .as("limb %d is %s", limb, limbs.get(limb))
          .isTrue();
    }
  }

  private static void assertCongruent(
      BigInteger actual, BigInteger expected, MontgomeryArithmetic arithmetic) {
    assertThat(actual.subtract(expected).mod(arithmetic.getModulus())).isZero();
  }

  private static List<Interval> createBounds(long limbMagnitude, long topLimbMagnitude) {
    Interval limb = Interval.of(-limbMagnitude, limbMagnitude);
    return List.of(limb, limb, limb, limb, Interval.of(-topLimbMagnitude, topLimbMagnitude));
  }

  private static BigInteger getLane(long[] limbs, int lane) {
    BigInteger value = BigInteger.ZERO;
    for (int limb = LIMB_COUNT - 1; limb >= 0; limb--) {
      value = value.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[limb * LANES + lane]));
    }
    return value;
  }

  private static long[] drawSum(Random random) {
    long[] limbs = Limbs.allocate();
    for (int index = 0; index < limbs.length; index++) {
      long max = SUM.get(index / LANES).max().longValueExact();
      long[] choices = {0, 1, -1, max, -max, max - 1, random.nextLong(-max, max)};
      limbs[index] = choices[Math.min(random.nextInt(10), choices.length - 1)];
    }
    return limbs;
  }

  /** Tracks the kind of each array by the operation that last wrote it, regardless of values. */
  private static final class OperandTrace {
    private final IdentityHashMap<long[], Kind> kinds = new IdentityHashMap<>();
    int operationCount;

    final FieldArithmetic field =
        new FieldArithmetic() {
          @Override
          void multiply(long[] out, long[] a, long[] b) {
            super.multiply(recordProduct(out, a, b), a, b);
          }

          @Override
          void square(long[] out, long[] a) {
            super.square(recordProduct(out, a, a), a);
          }

          @Override
          void add(long[] out, long[] a, long[] b) {
            super.add(recordSum(out, a, b), a, b);
          }

          @Override
          void subtract(long[] out, long[] a, long[] b) {
            super.subtract(recordSum(out, a, b), a, b);
          }

          @Override
          void combine(long[] out, long aFactor, long[] a, long bFactor, long[] b) {
            assertThat(Math.max(Math.abs(aFactor), Math.abs(bFactor)))
                .isLessThanOrEqualTo(MAX_FACTOR);
            super.combine(recordResult(out, Kind.REDUCED), aFactor, a, bFactor, b);
          }
        };

    final ScalarArithmetic scalars =
        new ScalarArithmetic() {
          @Override
          void multiply(long[] out, long[] a, long[] b) {
            super.multiply(recordProduct(out, a, b), a, b);
          }

          @Override
          void add(long[] out, long[] a, long[] b) {
            super.add(recordSum(out, a, b), a, b);
          }
        };

    private long[] recordProduct(long[] out, long[] a, long[] b) {
      boolean isWide = getKind(a) == Kind.SUM && getKind(b) == Kind.SUM;
      return recordResult(out, isWide ? Kind.WIDE_PRODUCT : Kind.REDUCED);
    }

    private long[] recordSum(long[] out, long[] a, long[] b) {
      assertThat(List.of(getKind(a), getKind(b))).containsOnly(Kind.REDUCED);
      return recordResult(out, Kind.SUM);
    }

    private long[] recordResult(long[] out, Kind kind) {
      operationCount++;
      kinds.put(out, kind);
      return out;
    }

    /** Arrays that no kernel wrote hold inputs, constants or copies of reduced elements. */
    private Kind getKind(long[] operand) {
      return kinds.getOrDefault(operand, Kind.REDUCED);
    }
  }
}
