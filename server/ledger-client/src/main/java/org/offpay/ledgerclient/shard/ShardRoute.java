package org.offpay.ledgerclient.shard;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.offpay.cluster.config.Topology;
import org.offpay.transport.NodeLinks;

/** A client's queues for one shard, and its view of that shard's leader. */
final class ShardRoute {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final int shard;
  private final LeaderTracker leader;
  private final Map<TrafficClass, ShardQueue> queues = new EnumMap<>(TrafficClass.class);
  private long lastProbeNanos = System.nanoTime();

  ShardRoute(Topology.Shard placement, int clientCount, NodeLinks links, Runnable dispatchRequest) {
    shard = placement.id();
    leader = new LeaderTracker(placement);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      queues.put(
          trafficClass,
          new ShardQueue(shard, trafficClass, clientCount, leader, links, dispatchRequest));
    }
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
      hasStalled |= queue.retryStalledAttempts(nowNanos);
    }
    if (hasStalled && nowNanos - lastProbeNanos > PROBE_INTERVAL_NANOS) {
      lastProbeNanos = nowNanos;
      probeOtherReplicas(statusReader);
    }
  }

  /** A leader that is blocked on its disk still answers pings; only its successor knows better. */
  private void probeOtherReplicas(IntFunction<CompletableFuture<NodeStatus>> statusReader) {
    long generation = leader.getGeneration();
    for (int nodeId : leader.getReplicas()) {
      if (nodeId != leader.getTargetId()) {
        statusReader
            .apply(nodeId)
            .thenAccept(
                status -> {
                  if (status.leadsShard(shard) && generation == leader.getGeneration()) {
                    leader.setTarget(nodeId);
                  }
                });
      }
    }
  }
}
