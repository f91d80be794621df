package org.offpay.io;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Daemon threads without which a server would look healthy and do no work. An uncaught exception on
 * one halts the process, so that its peers take over and its supervisor restarts it.
 */
public final class CriticalThreads {
  /** {@code EX_SOFTWARE} of sysexits.h. */
  public static final int HALT_EXIT_CODE = 70;

  private CriticalThreads() {}

  /**
   * Passes every uncaught exception of the process to {@code reporter}, and then halts if its
   * thread is critical. Only a server's main method calls this, so a test's JVM never halts.
   */
  public static void haltOnUncaughtException(Thread.UncaughtExceptionHandler reporter) {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          try {
            reporter.uncaughtException(thread, error);
          } finally {
            if (isCritical(thread)) {
              // Not exit: a shutdown hook could wait for the thread that has failed.
              Runtime.getRuntime().halt(HALT_EXIT_CODE);
            }
          }
        });
  }

  public static boolean isCritical(Thread thread) {
    return thread instanceof CriticalThread;
  }

  public static Thread startThread(String name, Runnable task) {
    Thread thread = new CriticalThread(name, task);
    thread.start();
    return thread;
  }

  /** For plain executors; a scheduled one catches exceptions, so use {@link #createScheduler}. */
  public static ThreadFactory createFactory(String namePrefix) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> new CriticalThread(namePrefix + "-" + threadCount.incrementAndGet(), task);
  }

  /**
   * Returns a scheduler with one critical thread, on which any task's exception counts as uncaught
   * until shutdown. The JDK's stores it in the task's future and cancels a periodic task silently.
   */
  public static ScheduledExecutorService createScheduler(String name) {
    return new ScheduledThreadPoolExecutor(1, task -> new CriticalThread(name, task)) {
      @Override
      protected void afterExecute(Runnable task, Throwable unused) {
        if (task instanceof Future<?> result
            && result.isDone()
            && !result.isCancelled()
            && !isShutdown()) {
          reportFailure(result);
        }
      }
    };
  }

  private static void reportFailure(Future<?> completedTask) {
    Thread thread = Thread.currentThread();
    try {
      completedTask.get();
    } catch (ExecutionException e) {
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e.getCause());
    } catch (InterruptedException e) {
      thread.interrupt();
    }
  }

  private static final class CriticalThread extends Thread {
    CriticalThread(String name, Runnable task) {
      super(task, name);
      setDaemon(true);
    }
  }
}
