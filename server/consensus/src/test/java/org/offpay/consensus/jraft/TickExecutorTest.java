package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class TickExecutorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final TickExecutor executor = new TickExecutor();

  @Test
  void execute_manyEarlierTasksBlock_stillRunsTheLastOne() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    try {
      for (int index = 0; index < 50; index++) {
        executor.execute(gate::join);
      }

      assertThat(CompletableFuture.runAsync(() -> {}, executor)).succeedsWithin(TIMEOUT);
    } finally {
      gate.complete(null);
    }
  }

  @Test
  void scheduleTask_cancelledWhileItRuns_doesNotInterruptTheSharedThread() {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    CompletableFuture<Boolean> isInterrupted = new CompletableFuture<>();
    Future<?> task =
        executor.scheduleTask(
            () -> {
              start.complete(null);
              gate.join();
              isInterrupted.complete(Thread.currentThread().isInterrupted());
            });
    assertThat(start).succeedsWithin(TIMEOUT);

    task.cancel(true);
    gate.complete(null);

    assertThat(isInterrupted).succeedsWithin(TIMEOUT).isEqualTo(false);
  }
}
