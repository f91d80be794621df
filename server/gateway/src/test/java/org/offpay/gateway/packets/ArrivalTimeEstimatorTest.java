package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalTimeEstimatorTest {
  @Test
  void findEarliestArrivalNanos_pausesInQuickSuccession_returnsTheFirstStartUntilDrained() {
    ArrivalTimeEstimator estimator = new ArrivalTimeEstimator(0);

    long[] arrivalMillis =
        LongStream.of(100, 200, 7_000, 7_100, 9_000, 9_170, 9_340, 9_499, 9_500, 12_000)
            .map(TimeUnit.MILLISECONDS::toNanos)
            .map(estimator::findEarliestArrivalNanos)
            .map(TimeUnit.NANOSECONDS::toMillis)
            .toArray();

    assertThat(arrivalMillis).containsExactly(100, 200, 200, 200, 200, 200, 200, 200, 9_500, 9_500);
  }

  @Test
  void findEarliestArrivalNanos_readingTakesLongAfterPause_backdatesWhatWasSeenUntilItsEnd() {
    ArrivalTimeEstimator estimator = new ArrivalTimeEstimator(0);
    CompletableFuture<Void> probeResult = new CompletableFuture<>();
    estimator.inputProbe = () -> probeResult;
    long stepNanos = TimeUnit.MILLISECONDS.toNanos(100);

    for (int step = 50; step <= 90; step++) {
      assertThat(estimator.findEarliestArrivalNanos(step * stepNanos)).isZero();
    }
    probeResult.complete(null);

    assertThat(estimator.findEarliestArrivalNanos(91 * stepNanos)).isEqualTo(91 * stepNanos);
    assertThat(estimator.findEarliestArrivalNanos(95 * stepNanos, 10 * stepNanos))
        .as("an upload that has waited for the budget since the drain")
        .isZero();
  }

  @Test
  void findEarliestArrivalNanos_overload_isOneSecondEarlierFor3Seconds() {
    ArrivalTimeEstimator estimator = new ArrivalTimeEstimator(0);
    estimator.recordOverload(0);

    long[] arrivalMillis =
        LongStream.rangeClosed(1, 30)
            .map(step -> 100 * step)
            .map(TimeUnit.MILLISECONDS::toNanos)
            .map(estimator::findEarliestArrivalNanos)
            .map(TimeUnit.NANOSECONDS::toMillis)
            .toArray();

    assertThat(arrivalMillis).startsWith(-900, -800).endsWith(1_900, 3_000);
  }

  @Test
  void findEarliestArrivalNanos_shortPauses_returnsTheStartOfTheLatestUntilDrained() {
    ArrivalTimeEstimator estimator = new ArrivalTimeEstimator(0);

    long[] arrivalMillis =
        LongStream.of(100, 900, 1_000, 1_300, 1_490, 1_680, 1_800)
            .map(TimeUnit.MILLISECONDS::toNanos)
            .map(estimator::findEarliestArrivalNanos)
            .map(TimeUnit.NANOSECONDS::toMillis)
            .toArray();

    assertThat(arrivalMillis).containsExactly(100, 100, 100, 1_000, 1_000, 1_000, 1_800);
  }

  @Test
  void findEarliestArrivalNanos_requestWaitsThroughASecondPause_isDatedAtTheFirst() {
    long stepNanos = 100_000_000;
    ArrivalTimeEstimator twicePaused = new ArrivalTimeEstimator(0);
    twicePaused.findEarliestArrivalNanos(stepNanos);
    for (int step = 100; step <= 120; step++) {
      twicePaused.findEarliestArrivalNanos(step * stepNanos);
    }

    assertThat(twicePaused.findEarliestArrivalNanos(140 * stepNanos, 39 * stepNanos))
        .isEqualTo(stepNanos);
    assertThat(twicePaused.findEarliestArrivalNanos(140 * stepNanos, 30 * stepNanos))
        .isEqualTo(110 * stepNanos);
  }
}
