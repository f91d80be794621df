package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.offpay.io.CriticalThreads;

/** The threads that all groups of the process share. */
public final class JraftThreads {
  /** Its tasks never block. */
  public static final ScheduledExecutorService SCHEDULER =
      CriticalThreads.createScheduler("raft-timer");

  /** Runs callbacks that may block. Each group has a bounded number of them at a time. */
  static final ThreadPoolExecutor CALLBACKS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new NamedThreadFactory("raft-callback-", true)) {
        /**
         * The thread that appends proposals also sends them, instead of waking one per follower.
         */
        @Override
        public void execute(Runnable task) {
          if (JraftInternals.isProposalThread(Thread.currentThread())) {
            task.run();
          } else {
            submitWithRetries(() -> super.execute(task));
          }
        }
      };

  static {
    // By default the pool that sends heartbeats keeps one thread for each core.
    System.getProperties().putIfAbsent("jraft.rpc.closure.threadpool.size.min", "1");
    // It also rejects tasks beyond 100 threads, and a lost one stalls its follower's replication.
    // Each follower has a bounded number of them at a time.
    System.getProperties()
        .putIfAbsent("jraft.rpc.closure.threadpool.size.max", Integer.toString(Short.MAX_VALUE));
  }

  private JraftThreads() {}

  /**
   * Repeats {@code submission}, which passes a task to a pool, while the process cannot create a
   * thread. The library starts each timer from the previous one's task, so a lost task ends it.
   */
  private static void submitWithRetries(Runnable submission) {
    try {
      submission.run();
    } catch (OutOfMemoryError e) {
      SCHEDULER.schedule(
          () -> submitWithRetries(submission),
          JraftOptions.HEARTBEAT_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Returns the time until the next multiple of {@code periodMillis}. Periodic work that starts at
   * those instants shares wake-ups and socket writes, which cost more than the work itself.
   */
  public static long getTickDelayNanos(long periodMillis) {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
    return periodNanos - Math.floorMod(System.nanoTime(), periodNanos);
  }
}
