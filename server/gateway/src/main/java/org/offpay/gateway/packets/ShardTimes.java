package org.offpay.gateway.packets;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.Partition;

/** Tells when packets were received, in the confirmed time of each shard. Thread-safe. */
final class ShardTimes {
  private static final long MIN_IMPROVEMENT_MILLIS = 250;

  private final Map<Integer, ShardTimeConverter> convertersByShard = new ConcurrentHashMap<>();

  /** The nodes' time less the monotonic time, from each monotonic time on. It only grows. */
  private final NavigableMap<Long, Long> nodeOffsetsByMillis = new TreeMap<>();

  /** Notes that {@code minTimeMillis}, unless it is 0, had passed at {@code monotonicMillis}. */
  synchronized void recordNodeTime(long minTimeMillis, long monotonicMillis) {
    if (minTimeMillis > findNodeTimeMillis(monotonicMillis) + MIN_IMPROVEMENT_MILLIS) {
      nodeOffsetsByMillis.put(monotonicMillis, minTimeMillis - monotonicMillis);
    }
  }

  private synchronized long findNodeTimeMillis(long monotonicMillis) {
    Map.Entry<Long, Long> sample = nodeOffsetsByMillis.floorEntry(monotonicMillis);
    return sample == null ? 0 : monotonicMillis + sample.getValue();
  }

  ShardTimeConverter getConverter(int shard) {
    return convertersByShard.computeIfAbsent(shard, unused -> new ShardTimeConverter());
  }

  /** Returns a lower bound of {@code monotonicNanos} in the time of {@code shard}, or 0. */
  private long findLowerBoundMillis(int shard, long monotonicNanos) {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(monotonicNanos);
    long shardMillis = getConverter(shard).findLowerBoundMillis(monotonicMillis);
    return shardMillis != 0 ? shardMillis : findNodeTimeMillis(monotonicMillis);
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
