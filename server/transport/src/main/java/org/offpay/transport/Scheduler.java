package org.offpay.transport;

import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** One thread with its clocks. A simulation substitutes virtual time. */
public interface Scheduler extends Executor {
  /** Returns the monotonic time. */
  long getNowNanos();

  default long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getNowNanos());
  }

  Instant getWallClockTime();

  /** Runs {@code task} after the delay. Once the thread has stopped, it does nothing. */
  void scheduleTask(Runnable task, long delayNanos);

  @Override
  default void execute(Runnable task) {
    scheduleTask(task, 0);
  }

  /** Returns a scheduler on the system's clocks. {@code executor} must have one thread. */
  static Scheduler of(ScheduledExecutorService executor) {
    return new Scheduler() {
      @Override
      public long getNowNanos() {
        return System.nanoTime();
      }

      @Override
      public Instant getWallClockTime() {
        return Instant.now();
      }

      @Override
      public void scheduleTask(Runnable task, long delayNanos) {
        try {
          executor.schedule(() -> runReportingErrors(task), delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
          // The process is stopping.
        }
      }
    };
  }

  /** The executor would keep an exception in a future that nobody reads. */
  private static void runReportingErrors(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
