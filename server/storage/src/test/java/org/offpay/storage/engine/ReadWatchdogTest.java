package org.offpay.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadWatchdogTest {
  private volatile long nowNanos;
  private final ReadWatchdog watchdog = new ReadWatchdog(() -> nowNanos);

  @Test
  void hasStalledRead_oneReadBlocksWhileAnotherFinishes_holdsFromTheTimeoutUntilItsEnd() {
    watchdog.startRead();
    nowNanos = ReadWatchdog.TIMEOUT_NANOS - 1;
    CompletableFuture.runAsync(
            () -> {
              watchdog.startRead();
              watchdog.finishRead();
            },
            task -> new Thread(task).start())
        .join();

    assertThat(watchdog.hasStalledRead()).isFalse();
    nowNanos = ReadWatchdog.TIMEOUT_NANOS;
    assertThat(watchdog.hasStalledRead()).isTrue();
    watchdog.finishRead();
    assertThat(watchdog.hasStalledRead()).isFalse();
  }

  @Test
  void hasStalledRead_longRunOfOrdinaryReadsOrIsolatedSlowOnes_neverHolds() {
    runReads(1_000, ReadWatchdog.SLOW_READ_NANOS - 1);
    for (int count = 0; count < 100; count++) {
      runReads(1, ReadWatchdog.SLOW_READ_NANOS);
      runReads(1, ReadWatchdog.SLOW_READ_NANOS - 1);
    }

    assertThat(watchdog.hasStalledRead()).isFalse();
  }

  @Test
  void hasStalledRead_slowReadsFillTheTimeout_holdsForAMinute() {
    runReads(
        ReadWatchdog.TIMEOUT_NANOS / ReadWatchdog.SLOW_READ_NANOS - 1,
        ReadWatchdog.SLOW_READ_NANOS);
    assertThat(watchdog.hasStalledRead()).isFalse();
    runReads(1, ReadWatchdog.SLOW_READ_NANOS);

    long holdEndNanos = nowNanos + ReadWatchdog.SLOW_RUN_HOLD_NANOS;
    nowNanos = holdEndNanos - 1;
    assertThat(watchdog.hasStalledRead()).isTrue();
    nowNanos = holdEndNanos;
    assertThat(watchdog.hasStalledRead()).isFalse();
  }

  private void runReads(long readCount, long durationNanos) {
    for (long count = 0; count < readCount; count++) {
      long endNanos = nowNanos + durationNanos;
      watchdog.startRead();
      nowNanos = endNanos;
      watchdog.finishRead();
    }
  }
}
