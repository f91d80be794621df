package org.offpay.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScrubRateLimiterTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ScrubRateLimiter limiter = new ScrubRateLimiter(0);

  @Test
  void chargeRead_twoScrubbersAfterALongPause_shareTheRateWithoutABurst() {
    long nowNanos = 100 * SECOND_NANOS;

    assertThat(limiter.chargeRead(16 << 20, nowNanos)).isEqualTo(SECOND_NANOS);
    assertThat(limiter.chargeRead(16 << 20, nowNanos)).isEqualTo(2 * SECOND_NANOS);
  }

  @Test
  void chargeRead_smallRead_countsAsAnOperation() {
    assertThat(limiter.chargeRead(1, 0)).isEqualTo(SECOND_NANOS / 512);
  }
}
