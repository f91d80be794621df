package org.offpay.ledgerclient.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.cluster.config.Zones;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/**
 * A shard's placement in the topology, and what its replicas report.
 *
 * @param leaderId null if no reachable replica leads in the highest reported term
 * @param replicas by node id, the replicas on reachable nodes
 */
public record ShardStatus(
    Shard placement, @Nullable Integer leaderId, Map<Integer, ReplicaStatus> replicas) {
  private static final long MAX_OUTBOX_AGE_MILLIS = 30_000;

  public static ShardStatus fromReports(Shard placement, Collection<NodeStatus> nodes) {
    Map<Integer, ReplicaStatus> replicas = new TreeMap<>();
    for (NodeStatus node : nodes) {
      node.findReplica(placement.id()).ifPresent(replica -> replicas.put(node.nodeId(), replica));
    }
    long term = replicas.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    Integer leaderId =
        replicas.entrySet().stream()
            .filter(entry -> entry.getValue().role() == ReplicaRole.LEADER)
            .filter(entry -> entry.getValue().term() == term)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    return new ShardStatus(placement, leaderId, replicas);
  }

  public Optional<ReplicaStatus> findLeader() {
    return Optional.ofNullable(leaderId).map(replicas::get);
  }

  /**
   * Returns every problem of the shard's membership and of its replicas on other nodes than {@code
   * ignoredNodeIds}.
   */
  public List<String> listProblems(Set<Integer> ignoredNodeIds, Set<Integer> readySilentNodeIds) {
    List<String> problems = new ArrayList<>();
    // A node that is ready but gives no report may be the leader.
    boolean isLeaderUnknown =
        leaderId == null && placement.replicas().stream().anyMatch(readySilentNodeIds::contains);
    (isLeaderUnknown ? describeProblem("leader unknown") : findMembershipProblem())
        .ifPresent(problems::add);
    if (placement.state() == ShardState.JOINING) {
      describeProblem("joining until 'offpay topology add-shards' has finished")
          .ifPresent(problems::add);
    }
    findLeader()
        .map(ReplicaStatus::outboxAgeMillis)
        .filter(ageMillis -> ageMillis > MAX_OUTBOX_AGE_MILLIS)
        .flatMap(
            ageMillis ->
                describeProblem("a credit is undelivered after " + ageMillis / 1_000 + " s"))
        .ifPresent(problems::add);
    placement.replicas().stream()
        .filter(nodeId -> !ignoredNodeIds.contains(nodeId))
        .forEach(nodeId -> findReplicaProblem(nodeId, 0).ifPresent(problems::add));
    // A replica with a damaged file stays caught up until its repair.
    replicas.forEach(
        (nodeId, replica) -> {
          if (replica.caughtUp() && replica.missingBytes() == 0 && !replica.detail().isEmpty()) {
            describeProblem(formatNode(nodeId) + ": " + replica.detail()).ifPresent(problems::add);
          }
        });
    return problems;
  }

  /** Is empty once a leader's members are those of the placement. */
  public Optional<String> findMembershipProblem() {
    Optional<List<Integer>> memberIds = findLeader().map(ReplicaStatus::memberIds);
    if (memberIds.isEmpty()) {
      return describeProblem("no leader");
    }
    return Set.copyOf(memberIds.get()).equals(Set.copyOf(placement.replicas()))
        ? Optional.empty()
        : describeProblem("moving from nodes " + memberIds.get() + " to " + placement.replicas());
  }

  /** Is empty once the members are those of the placement, and {@code newNodeIds} are complete. */
  Optional<String> findMoveProblem(Collection<Integer> newNodeIds) {
    return Stream.concat(
            findMembershipProblem().stream(),
            newNodeIds.stream().flatMap(nodeId -> findReplicaProblem(nodeId, 0).stream()))
        .reduce((first, second) -> first + "; " + second);
  }

  /** Returns whether neither the placement nor a report shows a member beside {@code nodeId}. */
  public boolean isSoleMember(int nodeId) {
    List<Integer> placedIds = placement.replicas();
    ReplicaStatus member = replicas.get(nodeId);
    return member != null
        && placedIds.contains(nodeId)
        && placedIds.size() <= 2
        && placedIds.stream()
            .map(replicas::get)
            .allMatch(
                replica -> replica != null && List.of(nodeId).containsAll(replica.memberIds()))
        && replicas.values().stream().allMatch(replica -> replica.term() <= member.term());
  }

  /** Returns the leader's members, or without a leader those of the placement. */
  public List<Integer> listMembers() {
    return findLeader().map(ReplicaStatus::memberIds).orElse(placement.replicas());
  }

  /** Returns the nodes of the placement that are not yet members. */
  public List<Integer> listJoiningNodes() {
    return placement.replicas().stream().filter(nodeId -> !listMembers().contains(nodeId)).toList();
  }

  /** Returns the nodes of the placement that vote, but are still fetching the archive. */
  List<Integer> listFetchingNodes() {
    return placement.replicas().stream()
        .filter(nodeId -> isCaughtUp(nodeId) && !isComplete(nodeId))
        .toList();
  }

  /** Returns whether the node reports no replica, or a failed one. */
  public boolean isDown(int nodeId) {
    ReplicaStatus replica = replicas.get(nodeId);
    return replica == null || replica.role() == ReplicaRole.FAILED;
  }

  /** Returns whether the node's replica votes and applies. */
  public boolean isCaughtUp(int nodeId) {
    ReplicaStatus replica = replicas.get(nodeId);
    return replica != null && replica.caughtUp();
  }

  /** Returns whether the node's replica has nothing left to download. */
  public boolean isComplete(int nodeId) {
    return findReplicaProblem(nodeId, 0).isEmpty();
  }

  /** Returns whether the shard has the members of its placement, and all are complete. */
  public boolean isFullyReplicated() {
    return findMoveProblem(placement.replicas()).isEmpty();
  }

  /** Returns the zones whose loss would stop the shard, given the members that are not current. */
  public List<String> listCriticalZones(Topology topology) {
    return leaderId == null
        ? List.of()
        : Zones.listCriticalZones(
            topology,
            listMembers().size(),
            listMembers().stream()
                .filter(nodeId -> leaderId.equals(nodeId) || isCaughtUp(nodeId))
                .toList());
  }

  /** Returns what keeps a move to {@code newNodeIds} from making any progress. */
  Optional<String> findMoveBlocker(Collection<Integer> newNodeIds) {
    if (leaderId == null) {
      return describeProblem(
          "no leader among nodes " + placement.replicas() + "; see 'offpay status'");
    }
    return newNodeIds.stream()
        .filter(this::isDown)
        .findFirst()
        .flatMap(
            nodeId ->
                describeProblem(
                    formatNode(nodeId)
                        + " has failed before it joined: start or remove it, then repeat this command"));
  }

  /**
   * Is empty once the replica is caught up, holds its whole archive and has applied {@code
   * minAppliedIndex}.
   */
  public Optional<String> findReplicaProblem(int nodeId, long minAppliedIndex) {
    String node = formatNode(nodeId);
    ReplicaStatus replica = replicas.get(nodeId);
    if (replica == null) {
      return describeProblem("no report from " + node);
    }
    if (replica.caughtUp()
        && replica.missingBytes() == 0
        && replica.appliedIndex() >= minAppliedIndex) {
      return Optional.empty();
    }
    return describeProblem(
        replica.detail().isEmpty()
            ? node + " is catching up from index " + replica.appliedIndex()
            : node + ": " + replica.detail());
  }

  private static String formatNode(int nodeId) {
    return Identity.ofNode(nodeId).name();
  }

  private Optional<String> describeProblem(String description) {
    return Optional.of("shard " + placement.id() + ": " + description);
  }
}
