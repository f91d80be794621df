package org.offpay.gateway.packets;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which shards are unavailable. Their packets are spooled at once, so they do not delay the others
 * in their requests. The {@link BacklogReporter}'s calls are the probes. Thread-safe.
 */
final class ShardCircuitBreaker {
  private static final Logger logger = LoggerFactory.getLogger(ShardCircuitBreaker.class);

  /**
   * A shard that has lacked credit is saturated until it answers this many probes without a failed
   * call.
   */
  private static final int SATURATED_PROBE_COUNT = 10;

  private final Set<Integer> unavailableShards = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> saturatedShards = new ConcurrentHashMap<>();

  /** Returns whether what the packets of {@code partition} wait for is available. */
  boolean isAvailable(Partition partition) {
    return !unavailableShards.contains(
        partition.equals(Partition.UNCONFIRMED) ? 0 : partition.id());
  }

  boolean isSaturated(Partition partition) {
    return saturatedShards.containsKey(partition.id());
  }

  /** Records a failed call, and returns what its packets wait for: capacity, or the shard. */
  Partition recordFailure(int shard, Throwable error) {
    if (error instanceof ShardUnavailableException unavailable && unavailable.isOverloaded()) {
      saturatedShards.put(shard, SATURATED_PROBE_COUNT);
      return Partition.UNOPENED;
    }
    // A leader whose disk has stalled refuses nothing for lack of credit, and still answers probes.
    saturatedShards.replace(shard, SATURATED_PROBE_COUNT);
    if (unavailableShards.add(shard)) {
      logger.warn("Spooling the packets of shard {}: {}", shard, error.toString());
    }
    return new Partition(shard);
  }

  void recordResponse(int shard) {
    saturatedShards.computeIfPresent(shard, (unused, count) -> count > 1 ? count - 1 : null);
    if (unavailableShards.remove(shard)) {
      logger.info("Shard {} is available again", shard);
    }
  }
}
