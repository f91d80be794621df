package org.offpay.consensus.replica;

import java.util.concurrent.TimeUnit;

/**
 * Asks for a snapshot when a burst of writes has ended. The flushes and compactions that the burst
 * has made necessary then do not fall into the next one.
 *
 * <p>A replay cost of 1 is that at which a snapshot is due under load.
 */
final class IdleSnapshotTrigger {
  private static final double MIN_REPLAY_COST = 1 / 16.0;
  private static final double MAX_IDLE_COST_CHANGE = 1 / 1_000.0;
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private double idleStartCost;
  private long idleStartNanos;

  /** Records the current {@code replayCost}, and returns whether to save a snapshot now. */
  boolean checkReplayCost(double replayCost, long nowNanos) {
    // A snapshot lowers the cost, and does not end idleness.
    idleStartCost = Math.min(idleStartCost, replayCost);
    if (replayCost - idleStartCost > MAX_IDLE_COST_CHANGE) {
      idleStartCost = replayCost;
      idleStartNanos = nowNanos;
    }
    return replayCost >= MIN_REPLAY_COST && isIdle(nowNanos);
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - idleStartNanos >= IDLE_NANOS;
  }
}
