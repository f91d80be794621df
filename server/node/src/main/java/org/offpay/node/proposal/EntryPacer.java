package org.offpay.node.proposal;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the partial log entries of a node's leaders to about 170 a second while they settle
 * payments. An entry costs its replicas over a millisecond of CPU, so otherwise the cost of a load
 * would grow with the number of shards that it is spread over. Thread-safe.
 */
public final class EntryPacer {
  /** {@link LingerPolicy} alone keeps this many leaders within the bound. */
  private static final int UNPACED_LEADER_COUNT = 4;

  private static final long INTERVAL_NANOS_PER_LEADER = TimeUnit.MILLISECONDS.toNanos(6);

  /** Gateways suspect a leader after 0.5 s. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  // Guarded by this.
  private final Set<Object> activeLeaders = new HashSet<>();
  private long windowEndNanos;
  private int previousLeaderCount;

  public EntryPacer(long nowNanos) {
    windowEndNanos = nowNanos + WINDOW_NANOS;
  }

  /**
   * Records an entry, and returns the least time until the next partial one of the same leader.
   *
   * @param leader identifies the proposing leader
   */
  synchronized long recordEntry(Object leader, int paymentCount, long nowNanos) {
    if (nowNanos - windowEndNanos >= 0) {
      previousLeaderCount = nowNanos - windowEndNanos < WINDOW_NANOS ? activeLeaders.size() : 0;
      activeLeaders.clear();
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
    if (paymentCount > 0) {
      activeLeaders.add(leader);
    }
    int leaderCount = Math.max(previousLeaderCount, activeLeaders.size());
    return leaderCount <= UNPACED_LEADER_COUNT
        ? 0
        : Math.min(MAX_INTERVAL_NANOS, leaderCount * INTERVAL_NANOS_PER_LEADER);
  }
}
