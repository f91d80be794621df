package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.node.CapacityMeter.Usage;

class CapacityMeterTest {
  private static final long INTERVAL_NANOS = CapacityMeter.SAMPLE_INTERVAL_MILLIS * 1_000_000;
  private static final int THREAD_COUNT = 2;

  private Usage usage = new Usage(0, 0, 1);
  private long waitNanos;
  private long nowNanos;
  private final CapacityMeter meter =
      new CapacityMeter(THREAD_COUNT, () -> usage, List.of(() -> waitNanos), 0);

  @Test
  void takeSample_signingAtATenthOfTheSpeed_reportsATenthOfTheCapacityUntilItIsLongIdle() {
    takeSamples(40, 0.5, 1);
    assertThat(meter.getLoad().capacity()).isCloseTo(THREAD_COUNT, withinPercentage(1));
    assertThat(meter.getLoad().utilization()).isCloseTo(0.5, withinPercentage(1));
    assertThat(meter.getLoad().isSaturated()).isFalse();

    takeSamples(CapacityMeter.SATURATED_SAMPLE_COUNT, 1, 0.1);
    assertThat(meter.getLoad().isSaturated()).isTrue();
    assertThat(meter.getLoad().capacity()).isLessThan(0.55 * THREAD_COUNT);
    takeSamples(40, 1, 0.1);
    assertThat(meter.getLoad().capacity()).isCloseTo(0.1 * THREAD_COUNT, withinPercentage(5));

    takeSamples(100, 0, 1);
    assertThat(meter.getLoad().capacity()).isLessThan(0.5 * THREAD_COUNT);
    takeSamples(2_000, 0, 1);
    assertThat(meter.getLoad().capacity()).isCloseTo(THREAD_COUNT, withinPercentage(1));
    assertThat(meter.getLoad().isSaturated()).isFalse();
  }

  @Test
  void takeSample_workWaits_isSaturatedOnlyIfThatLasts() {
    waitNanos = 2_000_000_000;
    takeSamples(1, 0.3, 1);
    assertThat(meter.getLoad().isSaturated()).isFalse();

    takeSamples(CapacityMeter.SATURATED_SAMPLE_COUNT - 1, 0.3, 1);
    assertThat(meter.getLoad().isSaturated()).isTrue();

    waitNanos = 0;
    takeSamples(1, 0.1, 1);
    assertThat(meter.getLoad().isSaturated()).isFalse();
  }

  @Test
  void takeSample_backlogAfterOnePause_keepsTheCapacity() {
    takeSamples(40, 0.5, 1);
    nowNanos += 10 * INTERVAL_NANOS;
    usage =
        new Usage(usage.busyNanos() + 10 * THREAD_COUNT * INTERVAL_NANOS, usage.nominalNanos(), 1);

    takeSamples(CapacityMeter.SATURATED_SAMPLE_COUNT, 1, 1);

    assertThat(meter.getLoad().isSaturated()).isTrue();
    assertThat(meter.getLoad().capacity()).isCloseTo(THREAD_COUNT, withinPercentage(1));
  }

  @Test
  void takeSample_slowsDownWithoutSaturation_reportsThatAtOnce() {
    takeSamples(200, 0.5, 1);

    takeSamples(20, 0.5, 0.2);

    assertThat(meter.getLoad().isSaturated()).isFalse();
    assertThat(meter.getLoad().capacity()).isLessThan(0.3 * THREAD_COUNT);
  }

  private void takeSamples(int sampleCount, double utilization, double speed) {
    long busyNanos = (long) (utilization * THREAD_COUNT * INTERVAL_NANOS);
    for (int index = 0; index < sampleCount; index++) {
      usage =
          new Usage(
              usage.busyNanos() + busyNanos, usage.nominalNanos() + (long) (busyNanos * speed), 1);

      nowNanos += INTERVAL_NANOS;
      meter.takeSample(nowNanos);
    }
  }
}
