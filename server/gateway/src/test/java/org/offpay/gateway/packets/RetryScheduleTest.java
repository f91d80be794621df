package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  @Test
  void scheduleRetry_growingBacklog_growsToLimitAndResetsAfterwards() {
    RetrySchedule schedule = new RetrySchedule(2, 0);
    assertThat(LongStream.generate(() -> schedule.scheduleRetry(200_000, 0)).limit(5))
        .containsExactly(1L, 11L, 21L, 25L, 25L);
    assertThat(schedule.scheduleRetry(1, TimeUnit.MINUTES.toNanos(1))).isEqualTo(1);
  }
}
