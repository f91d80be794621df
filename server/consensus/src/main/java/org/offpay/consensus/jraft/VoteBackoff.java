package org.offpay.consensus.jraft;

import java.util.concurrent.TimeUnit;

/**
 * Shortens the time that a candidate waits for votes in its first election, so that a split vote
 * costs little. Further elections wait the whole timeout, which slow disks may need.
 */
final class VoteBackoff {
  private static final int FIRST_TIMEOUT_DIVISOR = 4;
  private static final long RESET_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long resetNanos;

  VoteBackoff(long nowNanos) {
    resetNanos = nowNanos;
  }

  /** Returns the number by which to divide the timeout of an election that starts now. */
  synchronized int startElection(long nowNanos) {
    boolean isFirst = nowNanos - resetNanos >= 0;
    resetNanos = nowNanos + RESET_INTERVAL_NANOS;
    return isFirst ? FIRST_TIMEOUT_DIVISOR : 1;
  }
}
