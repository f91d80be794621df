package org.offpay.gateway.packets;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/**
 * Spools the packets that got no decision in time, and is a circuit breaker for each partition.
 * While a partition is unavailable, its new packets are spooled at once: they hold no memory, and
 * do not delay the packets of other shards in the same request. The spool's replay is the probe.
 */
final class PacketDeferrer {
  /** About 6,500 packets. A saturated shard could not decide a full partition within 30 s. */
  private static final long MAX_SATURATED_PARTITION_BYTES = 2 << 20;

  private static final int MAX_REMEMBERED_DIGESTS = 250_000;

  /** Bounds how long a packet from a damaged spool file is still reported as pending. */
  private static final Duration DIGEST_LIFETIME = Duration.ofMinutes(5);

  private final Spool spool;
  private final Map<Partition, PartitionHealth> healthByPartition = new ConcurrentHashMap<>();
  private final Cache<PacketDigest, Partition> spooledDigests =
      Caffeine.newBuilder()
          .maximumSize(MAX_REMEMBERED_DIGESTS)
          .expireAfterWrite(DIGEST_LIFETIME)
          .build();

  PacketDeferrer(Spool spool) {
    this.spool = spool;
  }

  /** Returns whether the packet is already spooled, and a copy could not overtake its replay. */
  boolean isWaiting(PacketDigest digest) {
    Partition partition = spooledDigests.getIfPresent(digest);
    return partition != null && (isUnavailable(partition) || getHealth(partition).isSaturated());
  }

  void recordReplay(PacketDigest digest, UploadResult result) {
    if (result instanceof UploadResult.Decided) {
      spooledDigests.invalidate(digest);
    }
  }

  boolean isUnavailable(Partition partition) {
    return getHealth(partition).isUnavailable(System.nanoTime());
  }

  PartitionHealth getHealth(Partition partition) {
    return healthByPartition.computeIfAbsent(
        partition, key -> new PartitionHealth(key, System.nanoTime()));
  }

  /** Answers {@code tasks}, which have one source, with {@code pending} once they are durable. */
  void deferPackets(Partition partition, List<PacketTask> tasks) {
    if (partition.equals(tasks.get(0).source())) {
      // This tells the replay to leave the packets where they are.
      for (PacketTask task : tasks) {
        spooledDigests.put(task.digest(), partition);
        task.result().complete(Undecided.RETRY);
      }
      return;
    }
    // A packet from another partition is already accepted, and would block that partition's replay.
    boolean isLimited = tasks.get(0).source() == null && getHealth(partition).isSaturated();
    long maxBytes = isLimited ? MAX_SATURATED_PARTITION_BYTES : Long.MAX_VALUE;
    spool
        .appendPackets(partition, tasks.stream().map(PacketTask::packet).toList(), maxBytes)
        .thenAccept(
            isDurable -> {
              for (PacketTask task : tasks) {
                if (isDurable) {
                  spooledDigests.put(task.digest(), partition);
                }
                task.result().complete(isDurable ? Undecided.PENDING : Undecided.RETRY);
              }
            });
  }
}
