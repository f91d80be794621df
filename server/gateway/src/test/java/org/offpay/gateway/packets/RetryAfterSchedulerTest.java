package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryAfterSchedulerTest {
  private final RetryAfterScheduler schedule = new RetryAfterScheduler(0, 5_000);

  @Test
  void scheduleRetry_growingBacklog_growsToLimitAndResetsAfterwards() {
    schedule.recordVerdicts(5_300, 0);

    // Full requests count as 64 packets, so 100 of them are due in each second.
    long[] delays =
        LongStream.generate(() -> schedule.scheduleRetry(1_024, 0)).limit(4_001).toArray();
    assertThat(IntStream.range(0, 5).mapToLong(index -> delays[1_000 * index]))
        .containsExactly(1L, 11L, 21L, 25L, 25L);
    assertThat(schedule.scheduleRetry(1, TimeUnit.MINUTES.toNanos(1))).isEqualTo(1);
  }

  @Test
  void scheduleRetry_rateWasUnderestimated_fillsEarlySecondsAgain() {
    IntStream.range(0, 4_000).forEach(unused -> schedule.scheduleRetry(64, 0));
    assertThat(schedule.scheduleRetry(64, 0)).isEqualTo(25);

    schedule.recordVerdicts(20_000, 0);

    assertThat(schedule.scheduleRetry(64, 0)).isEqualTo(1);
  }
}
