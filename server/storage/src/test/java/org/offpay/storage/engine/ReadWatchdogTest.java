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
  void hasStalledRead_longRunOfSlowReads_neverHolds() {
    for (int count = 1; count <= 10; count++) {
      watchdog.startRead();
      nowNanos = count * (ReadWatchdog.TIMEOUT_NANOS - 1);
      assertThat(watchdog.hasStalledRead()).isFalse();
      watchdog.finishRead();
    }
  }
}
