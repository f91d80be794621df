package org.offpay.simulator.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Bounds the unfinished tasks that one thread has started, and rethrows the first failure. */
public final class TaskWindow {
  private final int maxTaskCount;
  private final Semaphore permits;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  public TaskWindow(int maxTaskCount) {
    this.maxTaskCount = maxTaskCount;
    permits = new Semaphore(maxTaskCount);
  }

  /** Blocks while the window is full. */
  public void addTask(CompletableFuture<?> task) {
    task.whenComplete(
        (result, error) ->
            permits.release(
                error != null && failure.completeExceptionally(error) ? maxTaskCount : 1));
    acquirePermits(1);
  }

  /** Blocks until all tasks have finished. */
  public void awaitTasks() {
    acquirePermits(maxTaskCount);
    permits.release(maxTaskCount);
  }

  private void acquirePermits(int count) {
    permits.acquireUninterruptibly(count);
    if (failure.isDone()) {
      failure.join();
    }
  }
}
