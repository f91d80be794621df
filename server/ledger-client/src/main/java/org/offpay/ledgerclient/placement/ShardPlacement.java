package org.offpay.ledgerclient.placement;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;

/**
 * Assigns replicas and preferred leaders to nodes. In order of priority: a shard's replicas are
 * spread over zones, nodes carry equal {@linkplain ClusterLoad#getWeight weights}, and existing
 * replicas stay where they are. Confined to one thread.
 */
public final class ShardPlacement {
  public static final int DEFAULT_REPLICA_COUNT = 3;

  /** A move must narrow a gap of this many times the shard's weight, so that noise moves none. */
  private static final double MIN_GAP_RATIO = 1.25;

  /** The sums of one node. */
  private static final class NodeShare {
    final String zone;
    final Set<Integer> shardIds = new HashSet<>();
    long replicaWeight;
    long leaderWeight;

    NodeShare(String zone) {
      this.zone = zone;
    }
  }

  private final Map<Integer, NodeShare> sharesByNodeId = new LinkedHashMap<>();
  private final ClusterLoad load;
  private final Map<Integer, ShardState> statesByShardId = new HashMap<>();

  /** For each shard, its node ids with the preferred leader first. */
  private final List<List<Integer>> replicaSets = new ArrayList<>();

  /** Starts from {@code shards}, without their replicas outside {@code nodes}. */
  public ShardPlacement(List<Node> nodes, List<Shard> shards, ClusterLoad load) {
    this.load = load;
    nodes.stream()
        .sorted(comparingLong(Node::id))
        .forEach(node -> sharesByNodeId.put(node.id(), new NodeShare(node.zone())));
    for (Shard shard : shards) {
      replicaSets.add(List.of());
      setShard(shard);
    }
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
    ShardPlacement placement = new ShardPlacement(nodes, currentShards, ClusterLoad.UNKNOWN);
    while (placement.replicaSets.size() < shardCount) {
      placement.addShard(replicaCount, newShardState, comparingLong(placement::getLeaderWeight));
    }
    return placement.balanceShards(replicaCount, Set.of());
  }

  /**
   * Returns all shards, balanced. {@code unreachableIds}, and nodes without the space, get a new
   * replica only if no other node can take it.
   */
  public List<Shard> balanceShards(int replicaCount, Set<Integer> unreachableIds) {
    return optimizeShards(0, replicaCount, unreachableIds);
  }

  /**
   * Returns the present shards, and joining shards up to {@code shardCount}. Only the latter are
   * balanced: they are empty, so a node that has taken them has not relieved another.
   */
  public List<Shard> addShards(int shardCount, int replicaCount) {
    int firstAddedId = replicaSets.size();
    while (replicaSets.size() < shardCount) {
      addShard(
          replicaCount,
          ShardState.JOINING,
          Comparator.<Integer>comparingLong(this::getLeaderWeight)
              .thenComparingLong(this::getReplicaWeight));
    }
    return optimizeShards(firstAddedId, replicaCount, Set.of());
  }

  /** Counts a shard as placed like {@code shard} from now on. */
  public void setShard(Shard shard) {
    List<Integer> replicas = new ArrayList<>(shard.replicas());
    replicas.sort(Comparator.comparing(nodeId -> nodeId != shard.preferredLeader()));
    replicas.retainAll(sharesByNodeId.keySet());
    statesByShardId.put(shard.id(), shard.state());
    setReplicas(shard.id(), replicas);
  }

  /** Returns what the node would lack with a further replica, of {@code shardId}. */
  public Optional<String> findSpaceShortage(int nodeId, int shardId) {
    Set<Integer> shardIds = new HashSet<>(getShare(nodeId).shardIds);
    shardIds.add(shardId);
    return load.findSpaceShortage(nodeId, shardIds);
  }

  /** Returns the shard with the best candidate in place of {@code leavingId}. */
  public Optional<Shard> findReplacement(
      int shardId, int leavingId, Predicate<Integer> isCandidate) {
    List<Integer> replicas = replicaSets.get(shardId);
    return findBestNode(
            removeNode(replicas, leavingId),
            nodeId -> nodeId != leavingId && isCandidate.test(nodeId))
        .map(nodeId -> createShard(shardId, exchangeNode(replicas, leavingId, nodeId)));
  }

  /** Returns the shard after one exchange with a candidate that spreads it better over zones. */
  public Optional<Shard> findBetterSpread(int shardId, Predicate<Integer> isCandidate) {
    List<Integer> replicas = replicaSets.get(shardId);
    List<Integer> collidingIds =
        replicas.stream().filter(nodeId -> countInZone(replicas, nodeId) > 1).toList();
    return findExchange(shardId, collidingIds, isCandidate, /* acceptsEqualSpread= */ false)
        .map(exchanged -> createShard(shardId, exchanged));
  }

  /** Returns the shard after one exchange with a candidate that evens the nodes' weights. */
  public Optional<Shard> findBetterBalance(int shardId, Predicate<Integer> isCandidate) {
    return findExchange(
            shardId, replicaSets.get(shardId), isCandidate, /* acceptsEqualSpread= */ true)
        .map(exchanged -> createShard(shardId, exchanged));
  }

  /**
   * Returns one of {@code shardIds} with another preferred leader, if that evens the leaders or
   * lets the next call do so. Earlier ids are tried first.
   */
  public Optional<Shard> findLeaderChange(List<Integer> shardIds, Predicate<Integer> isCandidate) {
    return shardIds.stream()
        .flatMap(shardId -> findBetterLeader(shardId, isCandidate).stream())
        .findFirst()
        .or(
            () ->
                shardIds.stream()
                    .flatMap(shardId -> findEnablingLeader(shardId, shardIds, isCandidate).stream())
                    .findFirst());
  }

  private Optional<Shard> findBetterLeader(int shardId, Predicate<Integer> isCandidate) {
    List<Integer> replicas = replicaSets.get(shardId);
    return findLightestLeader(replicas, isCandidate)
        .filter(best -> isGain(shardId, getLeaderWeight(replicas.get(0)) - getLeaderWeight(best)))
        .map(best -> createShard(shardId, putFirst(replicas, best)));
  }

  /**
   * The heaviest and the lightest node may share no shard. A change that does no harm then frees a
   * node between them.
   */
  private Optional<Shard> findEnablingLeader(
      int shardId, List<Integer> shardIds, Predicate<Integer> isCandidate) {
    List<Integer> replicas = replicaSets.get(shardId);
    int leaderId = replicas.get(0);
    long freedWeight = getLeaderWeight(leaderId) - load.getWeight(shardId);
    return findLightestLeader(replicas, isCandidate)
        .filter(best -> isCandidate.test(leaderId) && getLeaderWeight(best) <= freedWeight)
        .filter(
            best ->
                getShare(leaderId).shardIds.stream()
                    .filter(other -> replicaSets.get(other).get(0) != leaderId)
                    .filter(
                        other ->
                            isGain(
                                other,
                                getLeaderWeight(replicaSets.get(other).get(0)) - freedWeight))
                    .anyMatch(shardIds::contains))
        .map(best -> createShard(shardId, putFirst(replicas, best)));
  }

  private Optional<Integer> findLightestLeader(
      List<Integer> replicas, Predicate<Integer> isCandidate) {
    return replicas.stream().filter(isCandidate).min(comparingLong(this::getLeaderWeight));
  }

  /**
   * Starts a shard on the copyset of the first node in {@code leaderOrder}. Disjoint copysets need
   * the fewest links, and make it least likely that two failed nodes share a shard.
   */
  private void addShard(int maxReplicaCount, ShardState state, Comparator<Integer> leaderOrder) {
    List<Integer> nodeIds =
        sharesByNodeId.keySet().stream().sorted(comparingLong(this::getRankInZone)).toList();
    int replicaCount = Math.min(maxReplicaCount, nodeIds.size());
    int leaderIndex = nodeIds.indexOf(nodeIds.stream().min(leaderOrder).orElseThrow());
    int firstIndex = leaderIndex - leaderIndex % replicaCount;
    int shardId = replicaSets.size();
    replicaSets.add(List.of());
    statesByShardId.put(shardId, state);
    setReplicas(
        shardId,
        IntStream.range(leaderIndex, leaderIndex + replicaCount)
            .mapToObj(index -> nodeIds.get((firstIndex + index % replicaCount) % nodeIds.size()))
            .toList());
  }

  /** Ends because any two steps lower the zone collisions, or else the variance of a weight. */
  private List<Shard> optimizeShards(
      int firstMovableId, int replicaCount, Set<Integer> unreachableIds) {
    for (int shardId = 0; shardId < replicaSets.size(); shardId++) {
      adjustReplicaCount(shardId, Math.min(replicaCount, sharesByNodeId.size()), unreachableIds);
    }
    List<Integer> movableIds = IntStream.range(firstMovableId, replicaSets.size()).boxed().toList();
    // A leader's replica moves only once nothing else helps.
    boolean hasImproved = true;
    while (hasImproved) {
      hasImproved =
          improveShards(firstMovableId, unreachableIds, /* movesLeaders= */ false)
              || improveShards(firstMovableId, unreachableIds, /* movesLeaders= */ true)
              || tryChangeLeader(movableIds);
    }
    return IntStream.range(0, replicaSets.size())
        .mapToObj(shardId -> createShard(shardId, replicaSets.get(shardId)))
        .toList();
  }

  private boolean improveShards(int firstId, Set<Integer> unreachableIds, boolean movesLeaders) {
    boolean hasImproved = false;
    for (int index = firstId; index < replicaSets.size(); index++) {
      int shardId = index;
      List<Integer> replicas = replicaSets.get(shardId);
      Optional<Shard> improved =
          findExchange(
                  shardId,
                  replicas.subList(movesLeaders ? 0 : 1, replicas.size()),
                  nodeId -> canTake(nodeId, shardId, unreachableIds),
                  /* acceptsEqualSpread= */ true)
              .map(exchanged -> createShard(shardId, exchanged))
              .or(() -> findBetterLeader(shardId, nodeId -> true));
      improved.ifPresent(this::setShard);
      hasImproved |= improved.isPresent();
    }
    return hasImproved;
  }

  private boolean tryChangeLeader(List<Integer> shardIds) {
    Optional<Shard> changed = findLeaderChange(shardIds, nodeId -> true);
    changed.ifPresent(this::setShard);
    return changed.isPresent();
  }

  private void adjustReplicaCount(int shardId, int replicaCount, Set<Integer> unreachableIds) {
    List<Integer> replicas = new ArrayList<>(replicaSets.get(shardId));
    // An interrupted move leaves both the old and the new replica.
    while (replicas.size() > replicaCount) {
      replicas.remove(
          Collections.max(
              replicas.subList(1, replicas.size()), comparingLong(this::getReplicaWeight)));
    }
    while (replicas.size() < replicaCount) {
      replicas.add(
          findBestNode(replicas, nodeId -> canTake(nodeId, shardId, unreachableIds))
              .or(() -> findBestNode(replicas, nodeId -> !unreachableIds.contains(nodeId)))
              .or(() -> findBestNode(replicas, nodeId -> true))
              .orElseThrow());
    }
    setReplicas(shardId, replicas);
  }

  private boolean canTake(int nodeId, int shardId, Set<Integer> unreachableIds) {
    return !unreachableIds.contains(nodeId) && findSpaceShortage(nodeId, shardId).isEmpty();
  }

  /** Tries the heaviest of {@code movableIds} first, and of equal ones the leader last. */
  private Optional<List<Integer>> findExchange(
      int shardId,
      List<Integer> movableIds,
      Predicate<Integer> isCandidate,
      boolean acceptsEqualSpread) {
    List<Integer> replicas = replicaSets.get(shardId);
    List<Integer> orderedIds = new ArrayList<>(movableIds);
    orderedIds.sort(
        Comparator.<Integer>comparingLong(nodeId -> -getReplicaWeight(nodeId))
            .thenComparing(replicas.get(0)::equals));
    for (int leavingId : orderedIds) {
      List<Integer> others = removeNode(replicas, leavingId);
      long collisionCount = countInZone(others, leavingId);
      long leavingWeight = getReplicaWeight(leavingId);
      Predicate<Integer> isBetter =
          nodeId -> {
            long zoneGain = collisionCount - countInZone(others, nodeId);
            return zoneGain > 0
                || (zoneGain == 0
                    && acceptsEqualSpread
                    && isGain(shardId, leavingWeight - getReplicaWeight(nodeId)));
          };
      Optional<Integer> best = findBestNode(others, isBetter.and(isCandidate));
      if (best.isPresent()) {
        return Optional.of(exchangeNode(replicas, leavingId, best.get()));
      }
    }
    return Optional.empty();
  }

  private Optional<Integer> findBestNode(List<Integer> otherIds, Predicate<Integer> isCandidate) {
    return sharesByNodeId.keySet().stream()
        .filter(nodeId -> !otherIds.contains(nodeId) && isCandidate.test(nodeId))
        .min(
            Comparator.<Integer>comparingLong(nodeId -> countInZone(otherIds, nodeId))
                .thenComparingLong(this::getReplicaWeight));
  }

  /** A leaving leader is succeeded by the remaining replica that leads least. */
  private List<Integer> exchangeNode(List<Integer> replicas, int leavingId, int addedId) {
    List<Integer> exchanged = removeNode(replicas, leavingId);
    if (replicas.get(0) == leavingId) {
      exchanged.sort(comparingLong(this::getLeaderWeight));
    }
    exchanged.add(addedId);
    return exchanged;
  }

  private boolean isGain(int shardId, long weightGap) {
    return weightGap > MIN_GAP_RATIO * load.getWeight(shardId);
  }

  private void setReplicas(int shardId, List<Integer> replicas) {
    long weight = load.getWeight(shardId);
    List<Integer> previous = replicaSets.set(shardId, List.copyOf(replicas));
    addWeight(previous, -weight);
    previous.forEach(nodeId -> getShare(nodeId).shardIds.remove(shardId));
    addWeight(replicas, weight);
    replicas.forEach(nodeId -> getShare(nodeId).shardIds.add(shardId));
  }

  private void addWeight(List<Integer> replicas, long weight) {
    replicas.forEach(nodeId -> getShare(nodeId).replicaWeight += weight);
    if (!replicas.isEmpty()) {
      getShare(replicas.get(0)).leaderWeight += weight;
    }
  }

  private Shard createShard(int shardId, List<Integer> replicas) {
    return new Shard(
        shardId,
        replicas.stream().sorted().toList(),
        replicas.get(0),
        requireNonNull(statesByShardId.get(shardId)));
  }

  private static List<Integer> removeNode(List<Integer> replicas, Integer nodeId) {
    List<Integer> others = new ArrayList<>(replicas);
    others.remove(nodeId);
    return others;
  }

  private static List<Integer> putFirst(List<Integer> replicas, int nodeId) {
    List<Integer> reordered = removeNode(replicas, nodeId);
    reordered.add(0, nodeId);
    return reordered;
  }

  private long getRankInZone(int nodeId) {
    return countInZone(sharesByNodeId.keySet().stream().filter(id -> id < nodeId).toList(), nodeId);
  }

  private long countInZone(List<Integer> nodeIds, int zoneMemberId) {
    String zone = getShare(zoneMemberId).zone;
    long count = 0;
    for (int nodeId : nodeIds) {
      count += getShare(nodeId).zone.equals(zone) ? 1 : 0;
    }
    return count;
  }

  private long getReplicaWeight(int nodeId) {
    return getShare(nodeId).replicaWeight;
  }

  private long getLeaderWeight(int nodeId) {
    return getShare(nodeId).leaderWeight;
  }

  private NodeShare getShare(int nodeId) {
    return requireNonNull(sharesByNodeId.get(nodeId));
  }
}
