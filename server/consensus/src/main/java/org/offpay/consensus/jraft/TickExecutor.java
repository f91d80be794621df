package org.offpay.consensus.jraft;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CriticalThreads;

/**
 * Runs each task at the next multiple of the heartbeat interval. The tasks of all groups usually
 * share one thread, because a wake-up costs more than a task. One that blocks delays the others
 * only briefly: while tasks wait and none finishes, the threads double. Thread-safe.
 */
public final class TickExecutor implements Executor {
  public static final TickExecutor PROCESS = new TickExecutor();

  private static final long PROGRESS_CHECK_MILLIS = 10;

  private final Executor threads =
      Executors.newCachedThreadPool(CriticalThreads.createFactory("raft-tick"));

  /** Null while no tick is scheduled. Guarded by this. */
  private @Nullable Queue<Runnable> nextTasks;

  /** {@code task} must not throw. */
  @Override
  public synchronized void execute(Runnable task) {
    if (nextTasks == null) {
      Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
      nextTasks = tasks;
      JraftThreads.SCHEDULER.schedule(
          () -> startTick(tasks),
          JraftThreads.getTickDelayNanos(JraftOptions.HEARTBEAT_INTERVAL_MILLIS),
          TimeUnit.NANOSECONDS);
    }
    nextTasks.add(task);
  }

  /**
   * Like {@link #execute}, but the result takes an exception, and can cancel without an interrupt.
   */
  ScheduledFuture<?> scheduleTask(Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task);
    execute(scheduled);
    return scheduled;
  }

  private static final class ScheduledTask extends FutureTask<Boolean>
      implements ScheduledFuture<Boolean> {
    private final long dueNanos =
        System.nanoTime() + JraftThreads.getTickDelayNanos(JraftOptions.HEARTBEAT_INTERVAL_MILLIS);

    ScheduledTask(Runnable task) {
      super(task, true);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      return super.cancel(/* mayInterruptIfRunning= */ false);
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(TimeUnit.NANOSECONDS), other.getDelay(TimeUnit.NANOSECONDS));
    }
  }

  private void startTick(Queue<Runnable> tasks) {
    synchronized (this) {
      nextTasks = null;
    }
    superviseTasks(tasks, Integer.MAX_VALUE, 1);
  }

  private void superviseTasks(Queue<Runnable> tasks, int previousCount, int addedThreadCount) {
    int remainingCount = tasks.size();
    if (remainingCount == 0) {
      return;
    }
    boolean isStalled = remainingCount == previousCount || previousCount == Integer.MAX_VALUE;
    try {
      for (int index = 0;
          isStalled && index < Math.min(addedThreadCount, remainingCount);
          index++) {
        threads.execute(() -> runTasks(tasks));
      }
    } catch (OutOfMemoryError e) {
      // The process cannot create a thread now. The next check tries again.
    }
    int nextThreadCount =
        isStalled ? Math.min(remainingCount, 2 * addedThreadCount) : addedThreadCount;
    JraftThreads.SCHEDULER.schedule(
        () -> superviseTasks(tasks, remainingCount, nextThreadCount),
        PROGRESS_CHECK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private static void runTasks(Queue<Runnable> tasks) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }
}
