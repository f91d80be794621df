package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollCoalescerTest {
  private static final Duration SLEEP_TIME = Duration.ofMillis(10);

  private long nowNanos;
  private long sleptNanos;
  private long polledNanos;
  private final PollCoalescer coalescer =
      new PollCoalescer(
          SLEEP_TIME,
          () -> nowNanos,
          nanos -> {
            nowNanos += nanos;
            sleptNanos += nanos;
          });

  @Test
  void calculateStrategy_rareEvents_neverSleeps() throws Exception {
    assertThat(measureSleepFraction(Duration.ofMillis(6), Integer.MAX_VALUE, false)).isZero();
  }

  @Test
  void calculateStrategy_sequentialClient_hardlySleeps() throws Exception {
    assertThat(measureSleepFraction(Duration.ofNanos(200_000), 1, false)).isLessThan(0.03);
  }

  @Test
  void calculateStrategy_manyClients_sleepsUntilTheyLeave() throws Exception {
    assertThat(measureSleepFraction(Duration.ofMillis(1), Integer.MAX_VALUE, false))
        .isGreaterThan(0.9);
    assertThat(coalescer.calculateStrategy(() -> 0, /* hasTasks= */ true)).isZero();

    assertThat(measureSleepFraction(Duration.ofSeconds(1), 1, false)).isLessThan(0.02);
  }

  @Test
  void countEvent_manyEventsOnOneSocket_keepsSleeping() throws Exception {
    assertThat(measureSleepFraction(Duration.ofMillis(1), Integer.MAX_VALUE, true))
        .isGreaterThan(0.9);
  }

  /** Runs a loop for 10 s. At most {@code clientCount} events are ready at once. */
  private double measureSleepFraction(Duration eventInterval, int clientCount, boolean isOneSocket)
      throws Exception {
    long intervalNanos = eventInterval.toNanos();
    long startNanos = nowNanos;
    sleptNanos = 0;
    while (nowNanos - startNanos < Duration.ofSeconds(10).toNanos()) {
      int strategy =
          coalescer.calculateStrategy(
              () -> {
                int eventCount = (int) (nowNanos / intervalNanos - polledNanos / intervalNanos);
                polledNanos = nowNanos;
                for (int index = 1; isOneSocket && index < eventCount; index++) {
                  PollCoalescer.countEvent();
                }
                return Math.min(eventCount, isOneSocket ? 1 : clientCount);
              },
              /* hasTasks= */ false);
      if (strategy == SelectStrategy.SELECT) {
        nowNanos += intervalNanos;
        polledNanos = nowNanos;
      }
    }
    return (double) sleptNanos / (nowNanos - startNanos);
  }
}
