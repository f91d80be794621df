package org.offpay.node.healing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledgerclient.placement.ClusterLoad;
import org.offpay.ledgerclient.placement.HealingReport;
import org.offpay.ledgerclient.placement.HealingSettings;
import org.offpay.ledgerclient.placement.NodeLoad;
import org.offpay.ledgerclient.placement.NodeLoad.ReplicaLoad;
import org.offpay.ledgerclient.placement.ShardMove;
import org.offpay.ledgerclient.placement.ShardPlacement;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/** Raft groups that follow the topology, under a planner. It checks every published placement. */
final class SimulatedGroups {
  static final long SHARD_BYTES = 1L << 30;
  private static final long POLL_MILLIS = 2_000;
  private static final int DOWNLOAD_POLL_COUNT = 5;

  final Set<Integer> downIds = new HashSet<>();

  /** Nodes that answer, and whose replicas have failed. */
  final Set<Integer> failedIds = new HashSet<>();

  /** Nodes whose downloads restart before they end. */
  final Set<Integer> restartingIds = new HashSet<>();

  /** Nodes whose replicas join, but do not catch up. */
  final Set<Integer> laggingIds = new HashSet<>();

  /** Nodes of release 0.7.0. */
  final Set<Integer> oldReleaseIds = new HashSet<>();

  final Map<Integer, Long> volumeBytesByNodeId = new HashMap<>();
  final Map<Integer, Double> busyCoresByNodeId = new HashMap<>();
  Topology topology;
  HealingSettings settings = HealingSettings.DEFAULT;
  HealingReport report = HealingReport.EMPTY;
  int publicationCount;

  private final List<List<Integer>> memberSets = new ArrayList<>();
  private final Map<Integer, Integer> downloadPollsByShard = new HashMap<>();
  private ClusterObserver observer;
  private HealingPlanner planner;

  /** Each letter is a node's zone. The first {@code usedNodeCount} nodes hold the shards. */
  SimulatedGroups(String zones, int usedNodeCount, int shardCount, int replicaCount) {
    List<Node> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(id -> new Node(id, new Address("db" + id, 1), zones.substring(id, id + 1), 2))
            .toList();
    List<Shard> shards =
        ShardPlacement.placeShards(
            nodes.subList(0, usedNodeCount),
            List.of(),
            shardCount,
            replicaCount,
            ShardState.ACTIVE);
    topology = new Topology(1, nodes, List.of(), shards, List.of());
    shards.forEach(shard -> memberSets.add(shard.replicas()));
    observer = new ClusterObserver(topology);
    planner = new HealingPlanner(observer);
  }

  /** As when shard 0 elects another leader; {@code losesTimers} if that has just started. */
  void restartHealer(boolean losesTimers) {
    observer = losesTimers ? new ClusterObserver(topology) : observer;
    planner = new HealingPlanner(observer);
  }

  void runFor(Duration duration) {
    runFor(duration, UnaryOperator.identity());
  }

  void runFor(Duration duration, UnaryOperator<HealingSettings> changeBeforeEachPoll) {
    for (long millis = 0; millis < duration.toMillis(); millis += POLL_MILLIS) {
      settings = changeBeforeEachPoll.apply(settings);
      topology.shards().forEach(this::reconcileMembers);
      List<Node> upNodes =
          topology.nodes().stream().filter(node -> !downIds.contains(node.id())).toList();
      observer.recordPoll(
          topology,
          upNodes.stream().map(this::createStatus).toList(),
          new ClusterLoad(
              upNodes.stream()
                  .filter(node -> !oldReleaseIds.contains(node.id()))
                  .map(this::createLoad)
                  .toList()),
          POLL_MILLIS);
      if (findLeader(topology.getShard(0)) >= 0) {
        applyPlan(planner.createPlan(settings));
      }
    }
  }

  List<Integer> getMembers(int shardId) {
    return memberSets.get(shardId);
  }

  long countReplicas(int nodeId) {
    return memberSets.stream().filter(members -> members.contains(nodeId)).count();
  }

  long countLeaders(int nodeId) {
    return topology.shards().stream().filter(shard -> shard.preferredLeader() == nodeId).count();
  }

  long countZones(int shardId) {
    return getMembers(shardId).stream().map(id -> topology.getNode(id).zone()).distinct().count();
  }

  private void applyPlan(HealingPlanner.Plan plan) {
    report = plan.report();
    settings = settings.withVacatedNodes(plan.vacatedNodeIds());
    List<Shard> shards = new ArrayList<>(topology.shards());
    for (Shard shard : plan.placements()) {
      Shard previous = shards.set(shard.id(), shard);
      publicationCount++;
      assertThat(shard.replicas()).hasSameSizeAs(previous.replicas());
      assertThat(ShardMove.listMissing(shard, previous)).hasSizeLessThan(2);
      assertThat(listJoining(shard)).as("new members of %s", shard).hasSizeLessThan(2);
      for (int nodeId : listJoining(shard)) {
        assertThat(shards)
            .as("the shards that node %d downloads", nodeId)
            .filteredOn(other -> findLeader(other) >= 0 && listJoining(other).contains(nodeId))
            .hasSizeLessThan(2);
      }
    }
    topology = topology.withShards(shards);
  }

  private List<Integer> listJoining(Shard shard) {
    return shard.replicas().stream().filter(id -> !getMembers(shard.id()).contains(id)).toList();
  }

  private void reconcileMembers(Shard shard) {
    List<Integer> joiningIds = listJoining(shard);
    if (joiningIds.isEmpty() || findLeader(shard) < 0 || !isWorking(joiningIds.get(0))) {
      downloadPollsByShard.remove(shard.id());
    } else if (downloadPollsByShard.merge(shard.id(), 1, Integer::sum) == DOWNLOAD_POLL_COUNT) {
      downloadPollsByShard.remove(shard.id());
      if (!restartingIds.contains(joiningIds.get(0))) {
        memberSets.set(shard.id(), shard.replicas());
      }
    }
  }

  private boolean isWorking(int nodeId) {
    return !downIds.contains(nodeId) && !failedIds.contains(nodeId);
  }

  /** Returns -1 without a majority. */
  private int findLeader(Shard shard) {
    List<Integer> members = getMembers(shard.id());
    List<Integer> workingIds = members.stream().filter(this::isWorking).toList();
    if (workingIds.size() <= members.size() / 2) {
      return -1;
    }
    return workingIds.contains(shard.preferredLeader())
        ? shard.preferredLeader()
        : workingIds.get(0);
  }

  private List<Shard> listHostedShards(Node node) {
    return topology.shards().stream()
        .filter(
            shard ->
                shard.replicas().contains(node.id()) || getMembers(shard.id()).contains(node.id()))
        .toList();
  }

  private NodeStatus createStatus(Node node) {
    List<ReplicaStatus> replicas = new ArrayList<>();
    for (Shard shard : listHostedShards(node)) {
      int leaderId = findLeader(shard);
      List<Integer> members = getMembers(shard.id());
      ReplicaRole role = leaderId == node.id() ? ReplicaRole.LEADER : ReplicaRole.FOLLOWER;
      boolean isCaughtUp = leaderId >= 0 && isWorking(node.id()) && members.contains(node.id());
      replicas.add(
          new ReplicaStatus(
              shard.id(),
              isWorking(node.id()) ? role : ReplicaRole.FAILED,
              1,
              null,
              members,
              0,
              0,
              isCaughtUp && !laggingIds.contains(node.id()),
              List.of(),
              "",
              0,
              0,
              0,
              0,
              0));
    }
    return new NodeStatus(node.id(), 0, replicas, 0);
  }

  private NodeLoad createLoad(Node node) {
    List<ReplicaLoad> replicas = new ArrayList<>();
    for (Shard shard : listHostedShards(node)) {
      long diskBytes =
          getMembers(shard.id()).contains(node.id())
              ? SHARD_BYTES
              : SHARD_BYTES
                  / DOWNLOAD_POLL_COUNT
                  * downloadPollsByShard.getOrDefault(shard.id(), 0);
      replicas.add(new ReplicaLoad(shard.id(), diskBytes, 0, 0));
    }
    long volumeBytes = requireNonNull(volumeBytesByNodeId.getOrDefault(node.id(), 1L << 40));
    return new NodeLoad(
        node.id(),
        volumeBytes - replicas.stream().mapToLong(ReplicaLoad::diskBytes).sum(),
        volumeBytes,
        1L << 30,
        320,
        4,
        busyCoresByNodeId.getOrDefault(node.id(), 0.0),
        replicas);
  }
}
