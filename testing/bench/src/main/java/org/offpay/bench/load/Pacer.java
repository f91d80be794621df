package org.offpay.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.transport.Futures;

/** Starts asynchronous tasks at their scheduled times, whether or not earlier ones have ended. */
final class Pacer {
  /** Starts one task; its latency counts from {@code scheduledMicros}. */
  interface TaskStarter {
    CompletableFuture<?> startTask(int task, long scheduledMicros);
  }

  private final long loadStartMicros;
  private final TrafficStatistics statistics;

  Pacer(long loadStartMicros, TrafficStatistics statistics) {
    this.loadStartMicros = loadStartMicros;
    this.statistics = statistics;
  }

  /** Starts each task at its offset from the start of the load, and waits until all have ended. */
  void runTasks(
      int taskCount,
      IntToLongFunction offsetMicrosOfTask,
      TaskStarter starter,
      Consumer<String> failureConsumer)
      throws InterruptedException {
    CountDownLatch unfinished = new CountDownLatch(taskCount);
    for (int task = 0; task < taskCount; task++) {
      long scheduledMicros = loadStartMicros + offsetMicrosOfTask.applyAsLong(task);
      HistoryClock.sleepUntil(scheduledMicros);
      statistics.recordGeneratorLag(HistoryClock.getMicros() - scheduledMicros);
      starter
          .startTask(task, scheduledMicros)
          .whenComplete(
              (result, error) -> {
                if (error != null) {
                  failureConsumer.accept(String.valueOf(Futures.unwrapError(error).getMessage()));
                }
                unfinished.countDown();
              });
    }
    unfinished.await();
  }
}
