package org.offpay.gateway.packets;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.rpc.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spools the packets that got no decision in time, and is a circuit breaker for each partition.
 * While a partition is unavailable, its new packets are spooled at once: they hold no memory, and
 * do not delay the packets of other shards in the same request. The spool's replay is the probe.
 */
final class PacketDeferrer {
  private static final Logger logger = LoggerFactory.getLogger(PacketDeferrer.class);

  /** Longer than one failed replay, which renews it. It lapses if the spool has failed too. */
  private static final long UNAVAILABLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_REMEMBERED_DIGESTS = 250_000;

  private final Spool spool;
  private final Map<Partition, Long> failureTimesNanos = new ConcurrentHashMap<>();
  private final Cache<PacketDigest, Partition> spooledDigests =
      Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_DIGESTS).build();

  PacketDeferrer(Spool spool) {
    this.spool = spool;
  }

  /** Returns whether the packet is already spooled and still cannot be decided. */
  boolean isWaiting(PacketDigest digest) {
    Partition partition = failureTimesNanos.isEmpty() ? null : spooledDigests.getIfPresent(digest);
    return partition != null && isUnavailable(partition);
  }

  boolean isUnavailable(Partition partition) {
    Long failedAtNanos = failureTimesNanos.get(partition);
    return failedAtNanos != null && System.nanoTime() - failedAtNanos < UNAVAILABLE_NANOS;
  }

  void recordFailure(Partition partition, Throwable error) {
    if (failureTimesNanos.put(partition, System.nanoTime()) == null) {
      logger.warn(
          "Spooling the packets of partition {}: {}",
          partition,
          Futures.unwrapError(error).toString());
    }
  }

  void recordSuccess(Partition partition) {
    if (!failureTimesNanos.isEmpty() && failureTimesNanos.remove(partition) != null) {
      logger.info("Partition {} is available again", partition);
    }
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
    spool
        .appendPackets(partition, tasks.stream().map(PacketTask::packet).toList())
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
