package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Shared timers that check for a lost leader or quorum once per heartbeat interval. The library
 * checks once per election timeout, so it notices a failure up to three timeouts late.
 */
@SPI(priority = 1)
public final class JraftTimerFactory extends DefaultRaftTimerFactory {
  private static final int CHECKS_PER_TIMEOUT =
      JraftOptions.ELECTION_TIMEOUT_MILLIS / JraftOptions.HEARTBEAT_INTERVAL_MILLIS;

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new ScaledTimer(() -> CHECKS_PER_TIMEOUT);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return new ScaledTimer(() -> CHECKS_PER_TIMEOUT);
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    VoteBackoff backoff = new VoteBackoff(System.nanoTime());
    return new ScaledTimer(() -> backoff.startElection(System.nanoTime()));
  }

  @Override
  public Timer createTimer(String name) {
    return new ScaledTimer(() -> 1);
  }

  private record ScaledTimer(IntSupplier delayDivisor) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      ScheduledTimeout timeout = new ScheduledTimeout(this, task, new CompletableFuture<>());
      JraftThreads.SCHEDULER.schedule(timeout::expire, delay / delayDivisor.getAsInt(), unit);
      return timeout;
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
