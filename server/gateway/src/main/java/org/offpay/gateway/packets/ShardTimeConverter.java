package org.offpay.gateway.packets;

import org.jspecify.annotations.Nullable;

/**
 * Converts this process's monotonic time to a lower bound of one shard's time. The offset between
 * them grows while this machine is suspended, so a sample holds only for times after it.
 */
final class ShardTimeConverter {
  private record Sample(long monotonicMillis, long offsetMillis) {}

  private @Nullable Sample applied;
  private @Nullable Sample next;

  /** Lower than an earlier offset if the shard's clocks have been set back. */
  private long latestOffsetMillis;

  void recordResponse(long shardTimeMillis, long monotonicMillis) {
    latestOffsetMillis = shardTimeMillis - monotonicMillis;
    if (next == null) {
      next = new Sample(monotonicMillis, latestOffsetMillis);
    }
  }

  /** Returns 0 for a time before the first response. */
  long convertToShardTime(long monotonicMillis) {
    if (next != null && monotonicMillis >= next.monotonicMillis()) {
      applied = next;
      next = null;
    }
    return applied == null
        ? 0
        : monotonicMillis + Math.min(applied.offsetMillis(), latestOffsetMillis);
  }
}
