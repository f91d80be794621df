package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ReadWatchdogTest {
  private long nowNanos;

  @Test
  void hasStalledRead_oneReadBlocksWhileLaterOnesFinish_holdsFromTheTimeoutUntilItsEnd() {
    ReadWatchdog watchdog = new ReadWatchdog(() -> nowNanos);
    List<Runnable> tasks = new ArrayList<>();
    watchdog.watchExecutor(task -> {}, Duration.ofNanos(101)).execute(() -> {});
    Executor executor = watchdog.watchExecutor(tasks::add, Duration.ofNanos(100));
    executor.execute(() -> {});

    nowNanos = 99;
    executor.execute(() -> {});
    tasks.get(1).run();
    assertThat(watchdog.hasStalledRead()).isFalse();
    nowNanos++;
    assertThat(watchdog.hasStalledRead()).isTrue();
    tasks.get(0).run();
    assertThat(watchdog.hasStalledRead()).isFalse();
    nowNanos++;
    assertThat(watchdog.hasStalledRead()).as("the read with the longer timeout").isTrue();
  }
}
