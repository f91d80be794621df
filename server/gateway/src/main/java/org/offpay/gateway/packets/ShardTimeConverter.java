package org.offpay.gateway.packets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts this process's monotonic time to a lower bound of one shard's time. The offset between
 * them grows while this machine is suspended, so a sample holds only for times after it.
 * Thread-safe.
 */
final class ShardTimeConverter {
  /** A packet that was received up to this long before the first response is dated by that. */
  static final long MAX_BACKDATING_MILLIS = 5_000;

  private record Sample(long monotonicMillis, long offsetMillis) {}

  private @Nullable Sample first;
  private @Nullable Sample applied;
  private @Nullable Sample next;

  /** Lower than an earlier offset if the shard's clocks have been set back. */
  private long latestOffsetMillis;

  /** {@code mayHaveBeenSuspended} covers the time since the start of this process. */
  synchronized void recordResponse(
      long shardTimeMillis, long monotonicMillis, boolean mayHaveBeenSuspended) {
    latestOffsetMillis = shardTimeMillis - monotonicMillis;
    if (next == null) {
      next = new Sample(monotonicMillis, latestOffsetMillis);
    }
    if (first == null) {
      first =
          new Sample(
              monotonicMillis - (mayHaveBeenSuspended ? 0 : MAX_BACKDATING_MILLIS),
              latestOffsetMillis);
    }
  }

  /**
   * Converts the time of the oldest undecided packet, and discards the samples that it no longer
   * needs. Returns 0 before the first response.
   */
  synchronized long convertToShardTime(long monotonicMillis) {
    if (next != null && monotonicMillis >= next.monotonicMillis()) {
      applied = next;
      next = null;
    }
    return applied == null ? 0 : applySample(applied, monotonicMillis);
  }

  /** Converts the time of any packet. Returns 0 for a time that no response covers. */
  synchronized long findLowerBoundMillis(long monotonicMillis) {
    for (Sample sample : Arrays.asList(next, applied, first)) {
      if (sample != null && monotonicMillis >= sample.monotonicMillis()) {
        return applySample(sample, monotonicMillis);
      }
    }
    return 0;
  }

  synchronized boolean hasResponse() {
    return first != null;
  }

  private long applySample(Sample sample, long monotonicMillis) {
    return monotonicMillis + Math.min(sample.offsetMillis(), latestOffsetMillis);
  }
}
