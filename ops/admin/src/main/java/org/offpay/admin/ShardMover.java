package org.offpay.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.offpay.admin.provision.ShardPlacement;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.shard.NodeStatus;

/**
 * Moves and adds the shards of a running cluster. A new replica catches up before an old one
 * leaves, so redundancy never drops. Repeating an interrupted operation completes it.
 */
public final class ShardMover {
  private static final Duration STALLED_STEP_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration BLOCKED_STEP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final long COMMAND_TIMEOUT_MILLIS = 60_000;

  private final ClusterAdmin admin;
  private final Consumer<String> progressListener;

  public ShardMover(ClusterAdmin admin, Consumer<String> progressListener) {
    this.admin = admin;
    this.progressListener = progressListener;
  }

  /** Spreads the replicas and leaders over all nodes and zones. */
  public void rebalanceShards() throws IOException {
    Topology topology = cancelBlockedMoves();
    balanceShards(topology, topology.nodes(), Set.of());
  }

  /**
   * Raises the shard count to {@code shardCount}. New shards take new wallets only. Needs the
   * offline directory.
   */
  public void addShards(int shardCount) throws IOException {
    Topology topology = admin.fetchTopology();
    Limits.requireRange(
        "shard count", shardCount, topology.shards().size(), Limits.MAX_SHARD_COUNT);
    ShardHistory history = new ShardHistory(admin.getDirectory().requireOfflineDirectory());
    Topology placed = cancelBlockedMoves();
    applyPlacement(
        placed,
        ShardPlacement.addShards(placed.nodes(), placed.shards(), shardCount, getReplicaCount()));

    // Balance reads must include a new shard's outbox before it can hold a payer.
    for (int shardId = 0; shardId < shardCount; shardId++) {
      callShard(shardId, new SetShardCount(shardCount));
    }
    ReadRestoreStatus.Result restore = callShard(0, new ReadRestoreStatus());
    for (int shardId = topology.getActiveShardCount(); shardId < shardCount; shardId++) {
      if (restore.serialFloor() > 0) {
        callShard(shardId, new SetFeedStart(restore.serialFloor()));
      }
      copyFeedConsumers(shardId);
      if (!callShard(0, new CheckAccountEvents())) {
        callShard(shardId, new SetAccountEvents(false));
      }
    }
    if (topology.getActiveShardCount() < shardCount || history.readShardCount() < shardCount) {
      history.saveShardCount(shardCount, restore.serialFloor(), admin.getLedger());
    }
    // In one step, so that no wallet id is assigned under a count in between.
    admin.updateTopology(current -> activateShards(current, shardCount));
    // Until then, a gateway may assign wallet ids under an earlier shard count.
    waitForTopologyPolls();
    history.saveWalletIds(admin.getLedger());
    if (restore.isRecovering()) {
      // Ids are assigned under the earlier count for the rest of the period, which only a backup of
      // this restored cluster knows.
      history.markIncomplete(restore.serialFloor() - 1);
      progressListener.accept(
          "Added shards take wallets only from %s on, so that repeated registrations keep their ids. If the old cluster had these shards, restore again with --shards."
              .formatted(Instant.ofEpochMilli(restore.recoveryEndMillis())));
    } else {
      history.markComplete();
    }
  }

  private static Topology activateShards(Topology topology, int shardCount) {
    return topology.withShards(
        topology.shards().stream()
            .map(
                shard ->
                    shard.id() < shardCount
                        ? new Shard(
                            shard.id(),
                            shard.replicas(),
                            shard.preferredLeader(),
                            ShardState.ACTIVE)
                        : shard)
            .toList());
  }

  /**
   * Makes a new shard retain its feed for the existing consumers. A later one is registered there
   * by its gateway, which reads the shard count from shard 0.
   */
  private void copyFeedConsumers(int shardId) {
    for (FeedCursor cursor : callShard(0, new ListFeedConsumers()).cursors()) {
      callShard(shardId, new SetFeedCursor(cursor.consumer(), 0));
    }
  }

  private <R> R callShard(int shardId, ShardRequest<R> request) {
    return admin.getLedger().callShard(shardId, request, COMMAND_TIMEOUT_MILLIS).join();
  }

  void drainNode(Node node) throws IOException {
    Topology topology = cancelBlockedMoves();
    List<Node> remainingNodes =
        topology.nodes().stream().filter(other -> !other.equals(node)).toList();
    int requiredCount = Math.min(getReplicaCount(), getMinReplicaCount(topology));
    if (remainingNodes.size() < requiredCount) {
      throw new IllegalArgumentException(
          "removing %s would leave %d nodes for %d replicas of each shard: add a node first"
              .formatted(ServerId.ofNode(node.id()), remainingNodes.size(), requiredCount));
    }
    Set<Integer> unreachableIds = findUnreachable(remainingNodes.stream().map(Node::id).toList());
    balanceShards(topology, remainingNodes, unreachableIds);
    if (!unreachableIds.isEmpty()) {
      progressListener.accept(
          "nodes "
              + unreachableIds
              + " are unreachable and got no new replica: remove them, or start them and run 'offpay topology rebalance'");
    }
  }

  /** Places each shard whose new node has failed before it joined on its actual members again. */
  private Topology cancelBlockedMoves() throws IOException {
    Topology topology = admin.fetchTopology();
    List<NodeStatus> nodes = admin.readNodeStatuses();

    for (Shard shard : topology.shards()) {
      ShardStatus status = ShardStatus.fromReports(shard, nodes);
      Integer leaderId = status.leaderId();
      if (leaderId != null && !status.listFailedNewNodes().isEmpty()) {
        List<Integer> memberIds = status.findLeader().orElseThrow().memberIds();
        applyStep(new Shard(shard.id(), memberIds, leaderId, shard.state()));
      }
    }
    return admin.fetchTopology();
  }

  private void balanceShards(Topology current, List<Node> nodes, Set<Integer> unreachableIds)
      throws IOException {
    applyPlacement(
        current,
        ShardPlacement.placeShards(
            nodes,
            current.shards(),
            current.shards().size(),
            getReplicaCount(),
            ShardState.JOINING,
            unreachableIds));
  }

  private void applyPlacement(Topology current, List<Shard> targets) throws IOException {
    for (Shard target : targets) {
      if (target.id() < current.shards().size()) {
        moveShard(current, target);
      } else {
        requireReachable(target.replicas());
        applyStep(target);
      }
    }
  }

  private void moveShard(Topology topology, Shard target) throws IOException {
    Shard current = topology.getShard(target.id());
    requireReachable(listMissing(target, current));
    while (!listMissing(target, current).isEmpty()) {
      List<Integer> nodeIds = new ArrayList<>(current.replicas());
      List<Integer> leavingIds = listMissing(current, target);
      int addedId = selectByZone(topology, listMissing(target, current), leavingIds);
      // A sole replica stays until its successor has found the group through it.
      if (nodeIds.size() > 1 && !leavingIds.isEmpty()) {
        nodeIds.remove(Integer.valueOf(selectByZone(topology, leavingIds, List.of(addedId))));
      }
      int leaderId = moveLeadership(current, nodeIds);
      nodeIds.add(addedId);
      current =
          new Shard(target.id(), nodeIds.stream().sorted().toList(), leaderId, target.state());
      applyStep(current);
      waitForStep(
          target.id(),
          status -> {
            if (!status.replicas().containsKey(addedId)) {
              requireReachable(List.of(addedId));
            }
            return status.findReplicaProblem(addedId, 0);
          });
      if (target.id() == 0) {
        waitForTopologyPolls();
      }
    }
    moveLeadership(current, target.replicas());
    applyStep(target);
  }

  /** Returns the replicas of {@code shard} that {@code other} lacks. */
  private static List<Integer> listMissing(Shard shard, Shard other) {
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

  /**
   * Returns a preferred leader among {@code stayingIds}, and gives it time to take over: clients
   * look for the leader among the replicas in the topology. A leader that remains resigns when it
   * leaves.
   */
  private int moveLeadership(Shard shard, List<Integer> stayingIds) throws IOException {
    if (stayingIds.contains(shard.preferredLeader())) {
      return shard.preferredLeader();
    }
    ShardStatus status = admin.readShardStatus(shard.id());
    int leaderId =
        stayingIds.stream()
            .filter(nodeId -> status.findReplicaProblem(nodeId, 0).isEmpty())
            .findFirst()
            .orElse(stayingIds.get(0));
    publishShard(new Shard(shard.id(), shard.replicas(), leaderId, shard.state()));
    Polling.pollValue(
        HANDOVER_TIMEOUT,
        () -> admin.readShardStatus(shard.id()),
        polled -> polled.leaderId() != null && stayingIds.contains(polled.leaderId()));
    return leaderId;
  }

  /** Lets running servers learn of shard 0's new replicas from its old ones, without an outage. */
  private static void waitForTopologyPolls() {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, 2 * ClusterDocuments.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Publishes the placement of one shard, and waits until its Raft group has those members. */
  private void applyStep(Shard shard) throws IOException {
    publishShard(shard);
    waitForStep(shard.id(), ShardStatus::findMoveProblem);
  }

  /**
   * Waits while a catch-up progresses, but fails soon if the shard lacks a leader or its new node.
   */
  private void waitForStep(int shardId, Function<ShardStatus, Optional<String>> findProblem) {
    Polling.waitWhileProgressing(
        STALLED_STEP_TIMEOUT,
        () ->
            Polling.waitForValue(
                BLOCKED_STEP_TIMEOUT,
                () -> admin.readShardStatus(shardId),
                ShardStatus::findMoveBlocker),
        findProblem);
  }

  private void publishShard(Shard shard) throws IOException {
    if (!admin.fetchTopology().shards().contains(shard)) {
      progressListener.accept(
          "shard %d: %s on nodes %s, led by node %d"
              .formatted(
                  shard.id(),
                  shard.state() == ShardState.ACTIVE ? "active" : "joining",
                  shard.replicas(),
                  shard.preferredLeader()));
      admin.updateTopology(topology -> replaceShard(topology, shard));
    }
  }

  private void requireReachable(List<Integer> nodeIds) {
    findUnreachable(nodeIds).stream()
        .findFirst()
        .ifPresent(
            nodeId -> {
              throw new IllegalStateException(
                  ServerId.ofNode(nodeId)
                      + " is unreachable: start or remove it, then repeat this command");
            });
  }

  private Set<Integer> findUnreachable(List<Integer> nodeIds) {
    Set<Integer> missingIds = new TreeSet<>(nodeIds);
    admin.readNodeStatuses(nodeIds).forEach(node -> missingIds.remove(node.nodeId()));
    return missingIds;
  }

  private int getReplicaCount() {
    return admin.getDirectory().readConfig().replicaCount();
  }

  private static Topology replaceShard(Topology topology, Shard shard) {
    // Nodes without a current member among them could not find the Raft group.
    if (shard.id() < topology.shards().size()
        && Collections.disjoint(topology.getShard(shard.id()).replicas(), shard.replicas())) {
      throw new IllegalStateException(
          "another command has moved shard " + shard.id() + ": repeat this one");
    }
    List<Shard> shards = new ArrayList<>(topology.shards());
    shards.removeIf(other -> other.id() == shard.id());
    shards.add(shard.id(), shard);
    return topology.withShards(shards);
  }

  private static int getMinReplicaCount(Topology topology) {
    return topology.shards().stream()
        .mapToInt(shard -> shard.replicas().size())
        .min()
        .orElseThrow();
  }
}
