package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.crypto.batch.SampleSignatures.BLINDING;
import static org.offpay.crypto.batch.SampleSignatures.LIBRARY;
import static org.offpay.crypto.batch.SampleSignatures.ORDER;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Keys, nonce points and errors are all small multiples of the generator, so equal points, opposite
 * points and errors that cancel are frequent. Random damage produces none of these.
 */
class RelatedSignaturesTest {
  private static final int ROUND_COUNT = Integer.getInteger("offpay.test.roundCount", 8);

  @Test
  void findValidSignatures_concurrentReusedEquations_acceptOnlyWhatLibraryAccepts() {
    IntStream.range(0, 3).parallel().forEach(RelatedSignaturesTest::compareWithLibrary);
  }

  private static void compareWithLibrary(int seed) {
    Random random = new Random(seed);
    List<HintedSignature> valid = createSignatures(random, false);
    List<HintedSignature> invalid = createSignatures(random, true);
    assertThat(valid).allMatch(signature -> signature.verifyWith(LIBRARY));
    BatchEquation equation = new BatchEquation(BLINDING, random);
    int acceptedCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      double invalidShare = Math.pow(0.2, round % 4);
      List<HintedSignature> batch =
          random
              .ints(1 + random.nextInt(BatchEquation.CAPACITY), 0, valid.size())
              .mapToObj(index -> (random.nextDouble() < invalidShare ? invalid : valid).get(index))
              .toList();

      BitSet accepted = equation.findValidSignatures(batch);

      assertThat(accepted.stream())
          .as("seed %d, round %d", seed, round)
          .allMatch(index -> batch.get(index).verifyWith(LIBRARY));
      acceptedCount += accepted.cardinality();
    }
    assertThat(acceptedCount).isGreaterThan(50 * ROUND_COUNT);
  }

  private static List<HintedSignature> createSignatures(Random random, boolean hasErrors) {
    SampleSignatures samples = new SampleSignatures(random.nextLong());
    return Stream.generate(
            () ->
                samples.signWithError(
                    drawSmallScalar(random, 4),
                    drawSmallScalar(random, 4),
                    hasErrors ? drawSmallScalar(random, 1) : BigInteger.ZERO))
        .limit(128)
        .toList();
  }

  /** Returns one of the three values from {@code minMagnitude}, with a random sign. */
  private static BigInteger drawSmallScalar(Random random, long minMagnitude) {
    long magnitude = minMagnitude + random.nextInt(3);
    return BigInteger.valueOf(random.nextBoolean() ? magnitude : -magnitude).mod(ORDER);
  }
}
