package org.offpay.crypto.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegistersTest {
  @Test
  void convertLimbs_everyMagnitudeAndSign_roundsLikeCast() {
    var random = new Random(1);
    long[] limbs =
        LongStream.range(0, Long.SIZE)
            .flatMap(shift -> LongStream.of(1L << shift, -1L << shift, random.nextLong() >> shift))
            .flatMap(value -> LongStream.range(-4, 4).map(offset -> value + offset))
            .toArray();
    double[] converted = new double[limbs.length];

    Registers.convertLimbs(converted, limbs);

    assertThat(converted).isEqualTo(Arrays.stream(limbs).asDoubleStream().toArray());
  }
}
