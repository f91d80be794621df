package org.offpay.bench.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/** Runs asynchronous tasks as fast as they complete, with a bounded number in flight. */
public final class ClosedLoop {
  private ClosedLoop() {}

  /** Runs tasks 0 to {@code taskCount - 1}; stops at the first failure and throws it. */
  public static void runTasks(
      int taskCount, int maxInFlight, IntFunction<CompletableFuture<?>> taskStarter)
      throws InterruptedException {
    Semaphore permits = new Semaphore(maxInFlight);
    CompletableFuture<Void> failure = new CompletableFuture<>();
    for (int task = 0; task < taskCount && !failure.isDone(); task++) {
      permits.acquire();
      taskStarter
          .apply(task)
          .whenComplete(
              (result, error) -> {
                if (error != null) {
                  failure.completeExceptionally(error);
                }
                permits.release();
              });
    }
    permits.acquire(maxInFlight);
    failure.getNow(null);
  }
}
