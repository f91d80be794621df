package org.offpay.ledgerclient.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.placement.NodeLoad.ReplicaLoad;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;
import org.offpay.transport.Service;

/** The weight of each shard and the room on each node, from the nodes' reports. Immutable. */
public final class ClusterLoad {
  /** Without reports, all shards weigh the same. */
  public static final ClusterLoad UNKNOWN = new ClusterLoad(List.of());

  private static final long TIMEOUT_MILLIS = 2_000;

  /** The weight of an average shard: 20% for its existence, 40% for its data, 40% for its rate. */
  private static final long AVERAGE_WEIGHT = 1_000;

  // Differences below these are noise.
  private static final long MIN_WEIGHED_BYTES = 64 << 20;
  private static final double MIN_WEIGHED_PAYMENTS_PER_SECOND = 20;

  /** An allowance with over 256 serials, in a table that is not full. */
  private static final long ALLOWANCE_BYTES = 216;

  /** The threshold of the alert on the memory for allowances. */
  private static final double MAX_MEMORY_SHARE = 0.8;

  private static final double MAX_CPU_SHARE = 0.75;

  private final Map<Integer, NodeLoad> nodesById = new HashMap<>();

  /** For each shard, the highest figures of any replica. */
  private final Map<Integer, ReplicaLoad> shardsById = new HashMap<>();

  private final double meanBytes;
  private final double meanRate;

  public ClusterLoad(Collection<NodeLoad> nodes) {
    for (NodeLoad node : nodes) {
      nodesById.put(node.nodeId(), node);
      node.replicas()
          .forEach(replica -> shardsById.merge(replica.shard(), replica, ClusterLoad::mergeMaxima));
    }
    meanBytes = computeMean(ClusterLoad::getWeighedBytes);
    meanRate = computeMean(ClusterLoad::getWeighedRate);
  }

  /** Never fails. It omits nodes that are unreachable, or of a release before 0.8.0. */
  public static CompletableFuture<ClusterLoad> readLoad(
      ShardClient client, Collection<Integer> nodeIds) {
    return Futures.collectSuccesses(
            nodeIds.stream()
                .map(
                    nodeId ->
                        client
                            .callNode(nodeId, Service.NODE_LOAD, new byte[0], TIMEOUT_MILLIS)
                            .thenApply(response -> Cbor.decode(response, NodeLoad.class)))
                .toList())
        .thenApply(ClusterLoad::new);
  }

  public boolean hasReport(int nodeId) {
    return nodesById.containsKey(nodeId);
  }

  /** Returns the size of one replica, or 0 without a report. */
  public long getDiskBytes(int nodeId, int shardId) {
    return Optional.ofNullable(nodesById.get(nodeId))
        .flatMap(node -> node.findReplica(shardId))
        .map(ReplicaLoad::diskBytes)
        .orElse(0L);
  }

  /** A shard without a report, such as a new one, is expected to be average. */
  long getWeight(int shardId) {
    ReplicaLoad shard = shardsById.get(shardId);
    if (shard == null) {
      return AVERAGE_WEIGHT;
    }
    double share =
        0.2 + 0.4 * getWeighedBytes(shard) / meanBytes + 0.4 * getWeighedRate(shard) / meanRate;
    return Math.round(share * AVERAGE_WEIGHT);
  }

  /**
   * Returns what the node would lack with a replica of each of {@code shardIds}. Its disk must keep
   * room for a second copy of the largest, and for growth: a tenth of the volume, or the size of
   * its data if that is less.
   */
  public Optional<String> findSpaceShortage(int nodeId, Collection<Integer> shardIds) {
    NodeLoad node = nodesById.get(nodeId);
    if (node == null) {
      return Optional.empty();
    }
    long missingBytes = 0;
    long totalBytes = 0;
    long largestBytes = 0;
    long allowanceCount = 0;
    for (int shardId : shardIds) {
      ReplicaLoad shard = getShard(shardId);
      missingBytes += shard.diskBytes() - getDiskBytes(nodeId, shardId);
      totalBytes += shard.diskBytes();
      largestBytes = Math.max(largestBytes, shard.diskBytes());
      allowanceCount += shard.liveAllowanceCount();
    }
    long requiredBytes =
        missingBytes + largestBytes + Math.min(node.totalDiskBytes() / 10, totalBytes);
    if (requiredBytes > node.freeDiskBytes()) {
      return Optional.of("too little disk space");
    }
    if (allowanceCount * ALLOWANCE_BYTES > MAX_MEMORY_SHARE * node.allowanceLimitBytes()) {
      return Optional.of("too little memory for allowances");
    }
    return shardIds.size() > node.maxReplicaCount()
        ? Optional.of("too little heap")
        : Optional.empty();
  }

  /** Returns whether another replica would take CPU that the node's present ones need. */
  public boolean isShortOfCpu(int nodeId, int addedShardId) {
    NodeLoad node = nodesById.get(nodeId);
    if (node == null || node.replicas().isEmpty()) {
      return false;
    }
    // The new replica is a follower, so it costs what the cheapest of the others does.
    double addedCoreCount =
        nodesById.values().stream()
            .filter(member -> member.findReplica(addedShardId).isPresent())
            .mapToDouble(member -> estimateCoreCount(member, addedShardId))
            .min()
            .orElse(0);
    return node.busyCoreCount() + addedCoreCount > MAX_CPU_SHARE * node.coreCount();
  }

  private double estimateCoreCount(NodeLoad member, int shardId) {
    double totalRate =
        member.replicas().stream()
            .mapToDouble(replica -> getWeighedRate(getShard(replica.shard())))
            .sum();
    return member.busyCoreCount() * getWeighedRate(getShard(shardId)) / totalRate;
  }

  private ReplicaLoad getShard(int shardId) {
    return shardsById.getOrDefault(shardId, new ReplicaLoad(shardId, 0, 0, 0));
  }

  private double computeMean(ToDoubleFunction<ReplicaLoad> figure) {
    return shardsById.values().stream().mapToDouble(figure).average().orElse(1);
  }

  private static double getWeighedBytes(ReplicaLoad shard) {
    return (double) Math.max(MIN_WEIGHED_BYTES, shard.diskBytes());
  }

  private static double getWeighedRate(ReplicaLoad shard) {
    return Math.max(MIN_WEIGHED_PAYMENTS_PER_SECOND, shard.paymentsPerSecond());
  }

  private static ReplicaLoad mergeMaxima(ReplicaLoad first, ReplicaLoad second) {
    return new ReplicaLoad(
        first.shard(),
        Math.max(first.diskBytes(), second.diskBytes()),
        Math.max(first.liveAllowanceCount(), second.liveAllowanceCount()),
        Math.max(first.paymentsPerSecond(), second.paymentsPerSecond()));
  }
}
