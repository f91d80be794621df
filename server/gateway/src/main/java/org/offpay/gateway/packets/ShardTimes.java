package org.offpay.gateway.packets;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.Partition;

/** Tells when packets were received, in the confirmed time of each shard. Thread-safe. */
final class ShardTimes {
  private final Map<Integer, ShardTimeConverter> convertersByShard = new ConcurrentHashMap<>();

  ShardTimeConverter getConverter(int shard) {
    return convertersByShard.computeIfAbsent(shard, unused -> new ShardTimeConverter());
  }

  /** Returns a lower bound of {@code monotonicNanos} in the time of {@code shard}, or 0. */
  private long findLowerBoundMillis(int shard, long monotonicNanos) {
    ShardTimeConverter converter = convertersByShard.get(shard);
    return converter == null
        ? 0
        : converter.findLowerBoundMillis(TimeUnit.NANOSECONDS.toMillis(monotonicNanos));
  }

  /** The same for a packet of {@code partition}. Without a shard, the bound holds for each. */
  long findLowerBoundMillis(Partition partition, long monotonicNanos) {
    return partition.id() >= 0
        ? findLowerBoundMillis(partition.id(), monotonicNanos)
        : convertersByShard.keySet().stream()
            .mapToLong(shard -> findLowerBoundMillis(shard, monotonicNanos))
            .min()
            .orElse(0);
  }

  /**
   * Returns whether the shard's first response to a report can still date the packet of {@code
   * task}.
   */
  boolean awaitsResponse(PacketTask task, int shard, long nowNanos) {
    return !getConverter(shard).hasResponse()
        && TimeUnit.NANOSECONDS.toMillis(nowNanos - task.submission.receivedAtNanos)
            < ShardTimeConverter.MAX_BACKDATING_MILLIS;
  }

  /** Returns whether the packet of {@code task} was certainly received after the deadline. */
  boolean isLate(PacketTask task, int shard, long uploadDeadlineMillis) {
    long[] copiedMillis = task.submission.minReceivedAtMillis;
    long minReceivedAtMillis =
        copiedMillis == null
            ? Math.max(
                task.submission.spooledMinReceivedAtMillis.applyAsLong(task.packet),
                findLowerBoundMillis(shard, task.submission.receivedAtNanos))
            : copiedMillis[task.index];
    return minReceivedAtMillis > uploadDeadlineMillis;
  }
}
