package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Shared timers that check for a lost leader or quorum every one or two heartbeat intervals. The
 * library checks once per election timeout, so it notices a failure up to three timeouts late.
 */
@SPI(priority = 1)
public final class JraftTimerFactory extends DefaultRaftTimerFactory {
  private static final int CHECKS_PER_TIMEOUT =
      JraftOptions.ELECTION_TIMEOUT_MILLIS / JraftOptions.HEARTBEAT_INTERVAL_MILLIS;

  private static final int MAX_ROUTINE_SILENCE_MILLIS = 3 * JraftOptions.HEARTBEAT_INTERVAL_MILLIS;

  /**
   * The library passes a factory nothing but a timer's name, on the thread that starts the node.
   */
  private static final ThreadLocal<JraftNode> STARTING_NODE = new ThreadLocal<>();

  static boolean initializeNode(JraftNode node, JraftOptions options) {
    STARTING_NODE.set(node);
    try {
      return node.init(options);
    } finally {
      STARTING_NODE.remove();
    }
  }

  /** While the leader is heard, each check is a read on the timer thread, and wakes no other. */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    JraftNode node = STARTING_NODE.get();
    return new AdjustedTimer(
        () -> node.hasHeardLeaderWithin(MAX_ROUTINE_SILENCE_MILLIS),
        delayMillis -> delayMillis / CHECKS_PER_TIMEOUT,
        () -> 0);
  }

  /** The library asks for half an election timeout. */
  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return new AdjustedTimer(() -> false, delayMillis -> delayMillis / 2, () -> 0);
  }

  /** Sends the heartbeats for all followers at the same instants. */
  @Override
  public Scheduler createScheduler(int threadCount, String name) {
    return new TimerManager(threadCount, name) {
      @Override
      public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        long intervalMillis = JraftOptions.HEARTBEAT_INTERVAL_MILLIS;
        Runnable retryingTask =
            () -> {
              try {
                task.run();
              } catch (OutOfMemoryError | RejectedExecutionException e) {
                // The heartbeat got no thread, and would have scheduled the next.
                schedule(task, intervalMillis, TimeUnit.MILLISECONDS);
              }
            };
        return unit.toMillis(delay) > intervalMillis
            ? super.schedule(retryingTask, delay, unit)
            : TickExecutor.PROCESS.scheduleTask(retryingTask);
      }
    };
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    VoteBackoff backoff = new VoteBackoff(System.nanoTime());
    MeasuredDelays delays = ((JraftOptions) STARTING_NODE.get().getOptions()).getDelays();
    return new AdjustedTimer(
        () -> false,
        delayMillis -> backoff.startElection(delayMillis, System.nanoTime()),
        () -> delays.getElectionMillis() * 3 / 2);
  }

  @Override
  public Timer createTimer(String name) {
    return new AdjustedTimer(() -> false, delayMillis -> delayMillis, () -> 0);
  }

  /**
   * A timeout starts to run once {@code isSuspended} is false. {@code extensionMillis} is read
   * again while a timeout runs, because an election's own syncs may be the first to show that a
   * disk is slow.
   */
  private record AdjustedTimer(
      BooleanSupplier isSuspended, LongUnaryOperator adjustMillis, LongSupplier extensionMillis)
      implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      ScheduledTimeout timeout = new ScheduledTimeout(this, task, new CompletableFuture<>());
      startTimeout(timeout, adjustMillis.applyAsLong(unit.toMillis(delay)));
      return timeout;
    }

    private void startTimeout(ScheduledTimeout timeout, long delayMillis) {
      if (!isSuspended.getAsBoolean()) {
        scheduleCheck(timeout, delayMillis, 0);
      } else if (!timeout.isCancelled()) {
        JraftThreads.SCHEDULER.schedule(
            () -> startTimeout(timeout, delayMillis),
            JraftThreads.getTickDelayNanos(JraftOptions.HEARTBEAT_INTERVAL_MILLIS),
            TimeUnit.NANOSECONDS);
      }
    }

    private void scheduleCheck(ScheduledTimeout timeout, long delayMillis, long extendedMillis) {
      JraftThreads.SCHEDULER.schedule(
          () -> {
            long stepMillis =
                Math.min(
                    JraftOptions.HEARTBEAT_INTERVAL_MILLIS,
                    extensionMillis.getAsLong() - extendedMillis);
            if (stepMillis > 0 && !timeout.isCancelled()) {
              scheduleCheck(timeout, stepMillis, extendedMillis + stepMillis);
            } else {
              timeout.expire();
            }
          },
          delayMillis,
          TimeUnit.MILLISECONDS);
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record ScheduledTimeout(Timer timer, TimerTask task, CompletableFuture<Boolean> expiry)
      implements Timeout {
    void expire() {
      if (expiry.complete(true)) {
        JraftThreads.CALLBACKS.submit(
            () -> {
              task.run(this); // The library's tasks log their own errors.
              return true;
            });
      }
    }

    @Override
    public boolean isExpired() {
      return expiry.getNow(false);
    }

    @Override
    public boolean isCancelled() {
      return !expiry.getNow(true);
    }

    @Override
    public boolean cancel() {
      return expiry.complete(false);
    }
  }
}
