package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalTimeEstimatorTest {
  @Test
  void findEarliestArrivalNanos_pausesInQuickSuccession_returnsTheFirstStartUntilDrained() {
    ArrivalTimeEstimator estimator = new ArrivalTimeEstimator(0);

    long[] arrivalMillis =
        LongStream.of(100, 900, 7_000, 7_100, 9_000, 9_499, 9_500, 12_000)
            .map(TimeUnit.MILLISECONDS::toNanos)
            .map(estimator::findEarliestArrivalNanos)
            .map(TimeUnit.NANOSECONDS::toMillis)
            .toArray();

    assertThat(arrivalMillis).containsExactly(100, 900, 900, 900, 900, 900, 9_500, 9_500);
  }
}
