package org.offpay.radio;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A scheduler on a thread of its own. */
public final class RadioThread implements RadioScheduler, AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 30;

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "offpay-radio"), new ThreadPoolExecutor.DiscardPolicy());
  private final Consumer<RuntimeException> errorHandler;

  /** {@code errorHandler} gets failures of a store, key or listener. The thread continues. */
  public RadioThread(Consumer<RuntimeException> errorHandler) {
    this.errorHandler = errorHandler;
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void scheduleTask(long delayMillis, Runnable task) {
    executor.schedule(() -> runTask(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Waits for the tasks that are already due, and drops the others. */
  @Override
  public void close() {
    scheduleTask(0, executor::shutdown);
    try {
      executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      errorHandler.accept(e);
    }
  }
}
