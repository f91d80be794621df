package org.offpay.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PollingTest {
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private final AtomicInteger pollCount = new AtomicInteger();

  @Test
  void waitWhileProgressing_progressForLongerThanTheTimeout_returnsTheFinalValue() {
    assertThat(
            Polling.waitWhileProgressing(
                TIMEOUT,
                pollCount::incrementAndGet,
                count -> count < 10 ? Optional.of("at " + count) : Optional.empty()))
        .isEqualTo(10);
  }

  @Test
  void waitWhileProgressing_progressEnds_namesTheLastProblem() {
    assertThatThrownBy(
            () ->
                Polling.waitWhileProgressing(
                    TIMEOUT,
                    pollCount::incrementAndGet,
                    count -> Optional.of("at " + Math.min(3, count))))
        .hasMessageEndingWith("at 3");
  }
}
