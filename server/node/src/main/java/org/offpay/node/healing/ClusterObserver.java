package org.offpay.node.healing;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.ledgerclient.placement.ClusterLoad;
import org.offpay.ledgerclient.placement.ProgressTimer;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;

/**
 * The latest poll of the cluster, and for how long each replica has been down and each node up.
 *
 * <p>A replica's time counts only while its shard is seen to have a leader. So neither a blackout
 * nor this node's own isolation makes a node that starts a little later look long dead.
 */
final class ClusterObserver {
  private record ReplicaId(int shardId, int nodeId) {}

  private final Map<Integer, Long> uptimesMillis = new HashMap<>();
  private Map<ReplicaId, ProgressTimer> timers = new HashMap<>();
  private Topology topology;
  private List<ShardStatus> shards = List.of();
  private ClusterLoad load = ClusterLoad.UNKNOWN;
  private long elapsedMillis;
  private boolean isUpgradeRunning;

  ClusterObserver(Topology topology) {
    this.topology = topology;
  }

  /** {@code nodes} and {@code newLoad} must have been requested after {@code newTopology}. */
  void recordPoll(
      Topology newTopology, List<NodeStatus> nodes, ClusterLoad newLoad, long newElapsedMillis) {
    // An operator who is changing zones or nodes gets the delay to finish.
    if (!newTopology.nodes().equals(topology.nodes())) {
      uptimesMillis.clear();
    }
    topology = newTopology;
    load = newLoad;
    elapsedMillis = newElapsedMillis;
    shards =
        topology.shards().stream().map(shard -> ShardStatus.fromReports(shard, nodes)).toList();

    Set<Integer> workingIds = new TreeSet<>();
    for (NodeStatus node : nodes) {
      if (load.hasReport(node.nodeId())
          && node.replicas().stream().noneMatch(replica -> replica.role() == ReplicaRole.FAILED)) {
        workingIds.add(node.nodeId());
      }
    }
    isUpgradeRunning = nodes.stream().anyMatch(node -> !load.hasReport(node.nodeId()));
    uptimesMillis.keySet().retainAll(workingIds);
    workingIds.forEach(
        nodeId -> uptimesMillis.merge(nodeId, 0L, (uptime, unused) -> uptime + elapsedMillis));

    Map<ReplicaId, ProgressTimer> runningTimers = new HashMap<>();
    shards.forEach(shard -> updateTimers(shard, runningTimers));
    timers = runningTimers;
  }

  private void updateTimers(ShardStatus shard, Map<ReplicaId, ProgressTimer> runningTimers) {
    // A leaving member keeps its timer, in case its move is cancelled.
    Set<Integer> nodeIds = new TreeSet<>(shard.placement().replicas());
    shard.replicas().values().forEach(replica -> nodeIds.addAll(replica.memberIds()));
    nodeIds.removeIf(shard::isCaughtUp);
    for (int nodeId : nodeIds) {
      ReplicaId id = new ReplicaId(shard.placement().id(), nodeId);
      ProgressTimer timer = timers.get(id);
      if (timer == null) {
        timer = new ProgressTimer();
      } else if (shard.leaderId() != null) {
        timer.addSample(shard, List.of(nodeId), load, shard.isDown(nodeId), elapsedMillis);
      }
      runningTimers.put(id, timer);
    }
  }

  Topology getTopology() {
    return topology;
  }

  List<ShardStatus> getShards() {
    return shards;
  }

  ClusterLoad getLoad() {
    return load;
  }

  /** Returns whether a node answers without a load, as one of release 0.7.0 does. */
  boolean isUpgradeRunning() {
    return isUpgradeRunning;
  }

  /** Returns the time between the last two polls. */
  long getElapsedMillis() {
    return elapsedMillis;
  }

  /** Returns whether the replica has been down for {@code delay}, or has stalled. */
  boolean isOverdue(ShardStatus shard, int nodeId, Duration delay) {
    ProgressTimer timer = timers.get(new ReplicaId(shard.placement().id(), nodeId));
    return timer != null && (shard.isDown(nodeId) ? timer.isBlockedFor(delay) : timer.isStalled());
  }

  /** Returns the nodes that have answered every poll for {@code uptime}, with no failed replica. */
  Set<Integer> listWorkingNodes(Duration uptime) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Node node : topology.nodes()) {
      if (uptimesMillis.getOrDefault(node.id(), -1L) >= uptime.toMillis()) {
        nodeIds.add(node.id());
      }
    }
    return nodeIds;
  }
}
