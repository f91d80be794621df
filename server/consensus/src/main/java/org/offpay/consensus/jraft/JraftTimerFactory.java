package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Shared timers that check for a lost leader or quorum once per heartbeat interval. The library
 * checks once per election timeout, so it notices a failure up to three timeouts late.
 */
@SPI(priority = 1)
public final class JraftTimerFactory extends DefaultRaftTimerFactory {
  private static final int CHECKS_PER_TIMEOUT =
      JraftOptions.ELECTION_TIMEOUT_MILLIS / JraftOptions.HEARTBEAT_INTERVAL_MILLIS;

  /**
   * The library passes a factory nothing but a timer's name, on the thread that starts the node.
   */
  private static final ThreadLocal<MeasuredDelays> STARTING_NODE_DELAYS =
      ThreadLocal.withInitial(() -> MeasuredDelays.NONE);

  static boolean runWithDelays(MeasuredDelays delays, BooleanSupplier startNode) {
    STARTING_NODE_DELAYS.set(delays);
    try {
      return startNode.getAsBoolean();
    } finally {
      STARTING_NODE_DELAYS.remove();
    }
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new AdjustedTimer(delayMillis -> delayMillis / CHECKS_PER_TIMEOUT, () -> 0);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return getElectionTimer(shared, name);
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    VoteBackoff backoff = new VoteBackoff(System.nanoTime());
    MeasuredDelays delays = STARTING_NODE_DELAYS.get();
    return new AdjustedTimer(
        delayMillis -> backoff.startElection(delayMillis, System.nanoTime()),
        () -> delays.getElectionMillis() * 3 / 2);
  }

  @Override
  public Timer createTimer(String name) {
    return new AdjustedTimer(delayMillis -> delayMillis, () -> 0);
  }

  /**
   * {@code extensionMillis} is read again while a timeout runs, because an election's own syncs may
   * be the first to show that a disk is slow.
   */
  private record AdjustedTimer(LongUnaryOperator adjustMillis, LongSupplier extensionMillis)
      implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      ScheduledTimeout timeout = new ScheduledTimeout(this, task, new CompletableFuture<>());
      scheduleCheck(timeout, adjustMillis.applyAsLong(unit.toMillis(delay)), 0);
      return timeout;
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
