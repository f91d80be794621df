package org.offpay.ledgerclient.shard;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.offpay.cluster.config.Topology;
import org.offpay.transport.NodeCaller;

/** A client's queues for one shard, and its view of that shard's leader. */
final class ShardRoute {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final int shard;
  private final LeaderTracker leader;
  private final Map<TrafficClass, ShardQueue> queues = new EnumMap<>(TrafficClass.class);
  private long lastProbeNanos;

  /** The slowest fsync that the replicas have reported to the last probe. */
  private long maxSyncMillis;

  ShardRoute(Topology.Shard placement, NodeCaller links, Dispatcher dispatcher) {
    shard = placement.id();
    lastProbeNanos = dispatcher.getNowNanos();
    leader = new LeaderTracker(placement, lastProbeNanos);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      queues.put(trafficClass, new ShardQueue(shard, trafficClass, leader, links, dispatcher));
    }
  }

  /** {@code clientCount} clients like this one share the leader. */
  void updatePlacement(Topology.Shard placement, int clientCount) {
    leader.setReplicas(placement.replicas());
    queues.values().forEach(queue -> queue.getCredit().setClientCount(clientCount));
  }

  int getShard() {
    return shard;
  }

  LeaderTracker getLeader() {
    return leader;
  }

  ShardQueue getQueue(TrafficClass trafficClass) {
    return requireNonNull(queues.get(trafficClass));
  }

  Collection<ShardQueue> getQueues() {
    return queues.values();
  }

  /** Expires operations, and looks for a new leader if the current one has stalled. */
  void checkProgress(long nowNanos, IntFunction<CompletableFuture<NodeStatus>> statusReader) {
    boolean hasStalled = false;
    for (ShardQueue queue : queues.values()) {
      queue.expireOperations(nowNanos);
      hasStalled |= queue.retryStalledCalls(nowNanos);
    }
    if (hasStalled && nowNanos - lastProbeNanos > PROBE_INTERVAL_NANOS) {
      lastProbeNanos = nowNanos;
      probeReplicas(statusReader);
    }
  }

  /** A leader that is blocked on its disk still answers pings; only its successor knows better. */
  private void probeReplicas(IntFunction<CompletableFuture<NodeStatus>> statusReader) {
    long generation = leader.getGeneration();
    getQueue(TrafficClass.PAYMENTS).getCredit().setSyncMillis(maxSyncMillis);
    maxSyncMillis = 0;
    for (int nodeId : leader.getReplicas()) {
      statusReader
          .apply(nodeId)
          .thenAccept(
              status -> {
                long syncMillis =
                    status.findReplica(shard).map(ReplicaStatus::syncMillis).orElse(0L);
                maxSyncMillis = Math.max(maxSyncMillis, syncMillis);
                if (status.leadsShard(shard)
                    && nodeId != leader.getTargetId()
                    && generation == leader.getGeneration()) {
                  leader.setTarget(nodeId);
                }
              });
    }
  }
}
