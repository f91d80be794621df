package org.offpay.consensus.jraft;

import java.util.concurrent.TimeUnit;

/**
 * Scales the time that a candidate waits for votes. Its first election is short, so that a split
 * vote costs little. Further ones grow, which covers delays that no measurement shows.
 */
final class VoteBackoff {
  private static final double[] FACTORS = {0.25, 1, 2, 4};
  private static final long RESET_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long resetNanos;
  private int factorIndex;

  VoteBackoff(long nowNanos) {
    resetNanos = nowNanos;
  }

  /** Returns the timeout of an election that starts now. */
  synchronized long startElection(long baseMillis, long nowNanos) {
    factorIndex = nowNanos - resetNanos >= 0 ? 0 : Math.min(factorIndex + 1, FACTORS.length - 1);
    long timeoutMillis = (long) (baseMillis * FACTORS[factorIndex]);
    resetNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) + RESET_INTERVAL_NANOS;
    return timeoutMillis;
  }
}
