package org.offpay.admin.provision;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;

/**
 * Assigns replicas and preferred leaders to nodes. In order of priority: a shard's replicas are
 * spread over zones, nodes hold equally many replicas, and existing replicas stay where they are.
 */
public final class ShardPlacement {
  public static final int DEFAULT_REPLICA_COUNT = 3;

  private final Map<Integer, String> zonesByNodeId = new TreeMap<>();
  private final int replicaCount;
  private final Set<Integer> unreachableIds;

  /** For each shard, its node ids with the preferred leader first. */
  private final List<List<Integer>> replicaSets = new ArrayList<>();

  private ShardPlacement(List<Node> nodes, int replicaCount, Set<Integer> unreachableIds) {
    this.unreachableIds = unreachableIds;
    nodes.forEach(node -> zonesByNodeId.put(node.id(), node.zone()));
    this.replicaCount = Math.min(replicaCount, nodes.size());
  }

  /**
   * Returns {@code shardCount} shards on {@code nodes}, starting from {@code currentShards}.
   *
   * @param newShardState the state of the shards beyond {@code currentShards}
   */
  public static List<Shard> placeShards(
      List<Node> nodes,
      List<Shard> currentShards,
      int shardCount,
      int replicaCount,
      ShardState newShardState) {
    return placeShards(nodes, currentShards, shardCount, replicaCount, newShardState, Set.of());
  }

  /** As above, but {@code unreachableIds} get a new replica only if no other node can take it. */
  public static List<Shard> placeShards(
      List<Node> nodes,
      List<Shard> currentShards,
      int shardCount,
      int replicaCount,
      ShardState newShardState,
      Set<Integer> unreachableIds) {
    ShardPlacement placement = new ShardPlacement(nodes, replicaCount, unreachableIds);
    placement.fillReplicaSets(currentShards, shardCount, comparingLong(placement::countLeaders));
    placement.optimize(0);
    return placement.listShards(currentShards, newShardState);
  }

  /**
   * Returns {@code currentShards}, and joining shards up to {@code shardCount}. Only the latter are
   * balanced: they are empty, so a node that has taken them has not relieved another.
   */
  public static List<Shard> addShards(
      List<Node> nodes, List<Shard> currentShards, int shardCount, int replicaCount) {
    ShardPlacement placement = new ShardPlacement(nodes, replicaCount, Set.of());
    placement.fillReplicaSets(
        currentShards,
        shardCount,
        Comparator.<Integer>comparingLong(placement::countLeaders)
            .thenComparingLong(placement::countReplicas));
    placement.optimize(currentShards.size());
    return placement.listShards(currentShards, ShardState.JOINING);
  }

  private void fillReplicaSets(
      List<Shard> currentShards, int shardCount, Comparator<Integer> leaderOrder) {
    currentShards.forEach(this::keepShard);
    while (replicaSets.size() < shardCount) {
      addShard(leaderOrder);
    }
    replicaSets.forEach(this::adjustReplicaCount);
  }

  private List<Shard> listShards(List<Shard> currentShards, ShardState newShardState) {
    List<Shard> shards = new ArrayList<>();
    for (List<Integer> replicas : replicaSets) {
      int id = shards.size();
      ShardState state = id < currentShards.size() ? currentShards.get(id).state() : newShardState;
      shards.add(new Shard(id, replicas.stream().sorted().toList(), replicas.get(0), state));
    }
    return shards;
  }

  private void keepShard(Shard shard) {
    List<Integer> replicas = new ArrayList<>(shard.replicas());
    replicas.sort(Comparator.comparing(nodeId -> nodeId != shard.preferredLeader()));
    replicas.retainAll(zonesByNodeId.keySet());
    replicaSets.add(replicas);
  }

  /**
   * Starts a shard on the copyset of the first node in {@code leaderOrder}. Disjoint copysets need
   * the fewest links, and make it least likely that two failed nodes share a shard.
   */
  private void addShard(Comparator<Integer> leaderOrder) {
    List<Integer> nodeIds =
        zonesByNodeId.keySet().stream().sorted(comparingLong(this::getRankInZone)).toList();
    int leader = nodeIds.stream().min(leaderOrder).orElseThrow();
    int leaderIndex = nodeIds.indexOf(leader);
    int firstIndex = leaderIndex - leaderIndex % replicaCount;
    replicaSets.add(
        new ArrayList<>(
            IntStream.range(leaderIndex, leaderIndex + replicaCount)
                .mapToObj(
                    index -> nodeIds.get((firstIndex + index % replicaCount) % nodeIds.size()))
                .toList()));
  }

  private void adjustReplicaCount(List<Integer> replicas) {
    // An interrupted move leaves both the old and the new replica.
    while (replicas.size() > replicaCount) {
      replicas.remove(
          Collections.max(
              replicas.subList(1, replicas.size()), comparingLong(this::countReplicas)));
    }
    while (replicas.size() < replicaCount) {
      replicas.add(findBestNode(replicas).orElseThrow());
    }
  }

  /** Ends because each step lowers the zone collisions, or else the variance of a load. */
  private void optimize(int firstMovableId) {
    boolean improved = true;
    while (improved) {
      improved = false;
      for (List<Integer> replicas : replicaSets.subList(firstMovableId, replicaSets.size())) {
        improved |= tryMoveFollower(replicas) || tryMoveLeader(replicas);
      }
    }
  }

  private boolean tryMoveFollower(List<Integer> replicas) {
    for (int index = 1; index < replicas.size(); index++) {
      List<Integer> others = new ArrayList<>(replicas);
      int current = others.remove(index);
      int best = findBestNode(others).orElseThrow();
      long zoneGain = countInZone(others, current) - countInZone(others, best);
      boolean isBetter =
          zoneGain > 0 || (zoneGain == 0 && countReplicas(current) > countReplicas(best) + 1);
      if (isBetter && !unreachableIds.contains(best)) {
        replicas.set(index, best);
        return true;
      }
    }
    return false;
  }

  private boolean tryMoveLeader(List<Integer> replicas) {
    Integer best = replicas.stream().min(comparingLong(this::countLeaders)).orElseThrow();
    if (countLeaders(replicas.get(0)) <= countLeaders(best) + 1) {
      return false;
    }
    replicas.remove(best);
    replicas.add(0, best);
    return true;
  }

  private Optional<Integer> findBestNode(List<Integer> otherReplicas) {
    return zonesByNodeId.keySet().stream()
        .filter(nodeId -> !otherReplicas.contains(nodeId))
        .min(
            Comparator.<Integer, Boolean>comparing(unreachableIds::contains)
                .thenComparingLong(nodeId -> countInZone(otherReplicas, nodeId))
                .thenComparingLong(this::countReplicas));
  }

  private long getRankInZone(int nodeId) {
    return countInZone(zonesByNodeId.keySet().stream().filter(id -> id < nodeId).toList(), nodeId);
  }

  private long countInZone(List<Integer> nodeIds, int zoneMemberId) {
    String zone = zonesByNodeId.get(zoneMemberId);
    return nodeIds.stream().map(zonesByNodeId::get).filter(other -> other.equals(zone)).count();
  }

  private long countReplicas(int nodeId) {
    return replicaSets.stream().filter(replicas -> replicas.contains(nodeId)).count();
  }

  private long countLeaders(int nodeId) {
    return replicaSets.stream().filter(replicas -> replicas.indexOf(nodeId) == 0).count();
  }
}
