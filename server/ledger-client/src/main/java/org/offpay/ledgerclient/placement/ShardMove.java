package org.offpay.ledgerclient.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.ledgerclient.document.ClusterDocuments;

/**
 * Takes one shard from any placement to a target, by exchanging one replica at a time:
 *
 * <ol>
 *   <li>Wait until the Raft group has the published members, and the new one has caught up.
 *   <li>If the preferred leader is the next to leave, publish another, and let it take over.
 *   <li>Publish the exchange, and continue with 1.
 * </ol>
 *
 * <p>Each step follows from the published placement, so a step that was not published is proposed
 * again, and another process can continue the move. It does no I/O, and is confined to one thread.
 */
public final class ShardMove {
  private static final long HANDOVER_TIMEOUT_MILLIS = 15_000;

  /** Lets running servers learn of shard 0's new replicas from its old ones, without an outage. */
  private static final long TOPOLOGY_SPREAD_MILLIS = 2 * ClusterDocuments.POLL_INTERVAL_MILLIS;

  /** What the caller must do next. */
  public sealed interface Step {}

  /** Store {@code placement} in the topology, unless the shard has changed meanwhile. */
  public record Publish(Shard placement) implements Step {}

  /** Poll again. */
  public record Wait(String reason) implements Step {}

  /** The move has timed out. The last placement stays published. */
  public record Fail(String reason) implements Step {}

  /** The shard has reached the target. */
  public record Finish() implements Step {}

  private final Shard target;
  private final Duration blockedTimeout;
  private final Set<Integer> newNodeIds = new TreeSet<>();
  private ProgressTimer timer = new ProgressTimer();
  private long remainingHandoverMillis;
  private long remainingSpreadMillis;

  /** {@code blockedTimeout} limits the wait for a leader, or for a new node that is down. */
  public ShardMove(Shard target, Duration blockedTimeout) {
    this.target = target;
    this.blockedTimeout = blockedTimeout;
  }

  public Shard getTarget() {
    return target;
  }

  /** Returns the placement on the shard's actual members, if a new node has yet to join them. */
  public static Optional<Shard> findCancellation(ShardStatus status) {
    Integer leaderId = status.leaderId();
    if (leaderId == null || status.listJoiningNodes().isEmpty()) {
      return Optional.empty();
    }
    Shard current = status.placement();
    return Optional.of(new Shard(current.id(), status.listMembers(), leaderId, current.state()));
  }

  /**
   * Returns the next step.
   *
   * @param status the shard as {@code topology} places it
   * @param elapsedMillis since the previous call
   */
  public Step selectStep(
      Topology topology, ShardStatus status, ClusterLoad load, long elapsedMillis) {
    newNodeIds.addAll(status.listJoiningNodes());
    List<Integer> leavingIds = listMissing(status.placement(), target);
    // A replica that is down supplies no segment, so its replacement need not wait.
    if (leavingIds.isEmpty() || !leavingIds.stream().allMatch(status::isDown)) {
      newNodeIds.addAll(status.listFetchingNodes());
    }
    newNodeIds.retainAll(status.placement().replicas());
    remainingHandoverMillis -= elapsedMillis;

    Optional<String> problem = status.findMoveProblem(newNodeIds);
    if (problem.isPresent()) {
      Optional<String> blocker = status.findMoveBlocker(newNodeIds);
      timer.addSample(status, newNodeIds, load, blocker.isPresent(), elapsedMillis);
      if (blocker.isPresent() && timer.isBlockedFor(blockedTimeout)) {
        return createFailure(blockedTimeout, blocker.get());
      }
      return timer.isStalled()
          ? createFailure(ProgressTimer.STALL_TIMEOUT, problem.get())
          : new Wait(problem.get());
    }
    if (remainingSpreadMillis > 0) {
      remainingSpreadMillis -= elapsedMillis;
      return new Wait("the servers are learning the new replicas of shard 0");
    }
    newNodeIds.clear();
    timer = new ProgressTimer();
    return selectPlacement(topology, status);
  }

  private Step selectPlacement(Topology topology, ShardStatus status) {
    Shard current = status.placement();
    List<Integer> addedIds = listMissing(target, current);
    List<Integer> leavingIds = listMissing(current, target);
    if (addedIds.isEmpty()
        && leavingIds.isEmpty()
        && current.preferredLeader() == target.preferredLeader()) {
      return new Finish();
    }

    List<Integer> stayingIds = new ArrayList<>(current.replicas());
    int addedId = addedIds.isEmpty() ? -1 : selectByZone(topology, addedIds, leavingIds);
    if (addedIds.isEmpty()) {
      stayingIds.removeAll(leavingIds);
    } else if (stayingIds.size() > 1 && !leavingIds.isEmpty()) {
      // A sole replica stays until its successor has found the group through it.
      stayingIds.remove(Integer.valueOf(selectByZone(topology, leavingIds, List.of(addedId))));
    }

    // Clients look for the leader among the replicas in the topology.
    if (!stayingIds.contains(current.preferredLeader())) {
      remainingHandoverMillis = HANDOVER_TIMEOUT_MILLIS;
      return createPublish(current, current.replicas(), selectLeader(status, stayingIds));
    }
    // After the timeout, the leader resigns when it learns that it is leaving.
    if (!stayingIds.contains(status.leaderId()) && remainingHandoverMillis > 0) {
      return new Wait("shard " + current.id() + ": its leader is handing over");
    }
    if (addedIds.isEmpty()) {
      return createPublish(current, stayingIds, target.preferredLeader());
    }
    stayingIds.add(addedId);
    newNodeIds.add(addedId);
    remainingSpreadMillis = current.id() == 0 ? TOPOLOGY_SPREAD_MILLIS : 0;
    return createPublish(current, stayingIds, current.preferredLeader());
  }

  private int selectLeader(ShardStatus status, List<Integer> stayingIds) {
    List<Integer> currentIds = stayingIds.stream().filter(status::isCaughtUp).toList();
    if (currentIds.contains(target.preferredLeader())) {
      return target.preferredLeader();
    }
    return (currentIds.isEmpty() ? stayingIds : currentIds).get(0);
  }

  private static Publish createPublish(Shard current, List<Integer> nodeIds, int leaderId) {
    return new Publish(
        new Shard(current.id(), nodeIds.stream().sorted().toList(), leaderId, current.state()));
  }

  private static Fail createFailure(Duration timeout, String problem) {
    return new Fail("timeout after " + timeout.toSeconds() + " s: " + problem);
  }

  /** Returns the replicas of {@code shard} that {@code other} lacks. */
  public static List<Integer> listMissing(Shard shard, Shard other) {
    return shard.replicas().stream().filter(nodeId -> !other.replicas().contains(nodeId)).toList();
  }

  /** Prefers a candidate in a partner's zone, so that an exchange keeps the spread over zones. */
  private static int selectByZone(
      Topology topology, List<Integer> candidateIds, List<Integer> partnerIds) {
    List<String> zones =
        partnerIds.stream().map(nodeId -> topology.getNode(nodeId).zone()).toList();
    return candidateIds.stream()
        .filter(nodeId -> zones.contains(topology.getNode(nodeId).zone()))
        .findFirst()
        .orElse(candidateIds.get(0));
  }
}
