package org.offpay.consensus.network;

import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The latest wall clock reading received from each node. Thread-safe. */
public final class MemberClocks {
  /** A clock that was wrong when its node stopped must not count later with a second wrong one. */
  private static final long READING_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Reading(long clockMillis, long receivedNanos) {}

  private final int localNodeId;
  private final InstantSource clock;
  private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();

  public MemberClocks(int localNodeId, InstantSource clock) {
    this.localNodeId = localNodeId;
    this.clock = clock;
  }

  /**
   * Returns the highest time that a majority of {@code memberIds} has reported, or 0. Readings are
   * not extrapolated, so the result can lag but is never ahead of a majority.
   */
  public long getMajorityTimeMillis(List<Integer> memberIds) {
    long nowNanos = System.nanoTime();
    long[] times = new long[memberIds.size()];
    for (int i = 0; i < times.length; i++) {
      int nodeId = memberIds.get(i);
      Reading reading = readings.get(nodeId);
      if (nodeId == localNodeId) {
        times[i] = clock.millis();
      } else if (reading != null && nowNanos - reading.receivedNanos() < READING_LIFETIME_NANOS) {
        times[i] = reading.clockMillis();
      }
    }
    Arrays.sort(times);
    return times.length == 0 ? 0 : times[(times.length - 1) / 2];
  }

  long getLocalTimeMillis() {
    return clock.millis();
  }

  void recordReading(int nodeId, long clockMillis) {
    readings.put(nodeId, new Reading(clockMillis, System.nanoTime()));
  }
}
