package org.offpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  private final RetrySchedule schedule = new RetrySchedule(3, new Random(1));

  @Test
  void drawDelayMillis_noResponse_waitsOnlyAfterEveryGateway() {
    assertThat(schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0)).isZero();
    assertThat(schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0)).isZero();
    assertThat(schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0)).isBetween(50L, 100L);
  }

  @Test
  void drawDelayMillis_overload_addsGrowingBackoffToRetryAfter() {
    for (long backoffMillis : new long[] {100, 200, 400, 800, 1_600, 2_000, 2_000}) {
      assertThat(schedule.drawDelayMillis(429, 7_000) - 7_000)
          .isBetween(backoffMillis / 2, backoffMillis);
    }
  }

  @Test
  void drawDelayMillis_serverErrors_failsOverOnce() {
    assertThat(schedule.drawDelayMillis(503, 1_000)).isZero();
    assertThat(schedule.drawDelayMillis(503, 1_000)).isGreaterThan(1_000);
  }
}
