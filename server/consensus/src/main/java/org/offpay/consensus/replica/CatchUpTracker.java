package org.offpay.consensus.replica;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells whether a follower has applied what a leader had committed a moment ago. Thread-safe. */
final class CatchUpTracker {
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Target(long commitIndex, long receivedNanos) {}

  // Guarded by this.
  private @Nullable Target pendingTarget;
  private @Nullable Target reachedTarget;

  synchronized void recordLeaderCommit(long commitIndex) {
    if (pendingTarget == null && commitIndex > 0) {
      pendingTarget = new Target(commitIndex, System.nanoTime());
    }
  }

  synchronized boolean isCaughtUp(long appliedIndex) {
    if (pendingTarget != null && appliedIndex >= pendingTarget.commitIndex()) {
      reachedTarget = pendingTarget;
      pendingTarget = null;
    }
    return reachedTarget != null
        && System.nanoTime() - reachedTarget.receivedNanos() < MAX_LAG_NANOS;
  }
}
