package org.offpay.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.offpay.admin.provision.ShardPlacement;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.shard.NodeStatus;

/**
 * Moves and adds the shards of a running cluster. A new replica catches up before an old one
 * leaves, so redundancy never drops. Repeating an interrupted operation completes it.
 */
public final class ShardMover {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(30);
  private static final long COMMAND_TIMEOUT_MILLIS = 60_000;

  private final ClusterAdmin admin;
  private final Consumer<String> progressListener;

  public ShardMover(ClusterAdmin admin, Consumer<String> progressListener) {
    this.admin = admin;
    this.progressListener = progressListener;
  }

  /** Spreads the replicas and leaders over all nodes and zones. */
  public void rebalanceShards() throws IOException {
    Topology topology = admin.fetchTopology();
    applyPlacement(topology, topology.nodes(), topology.shards().size());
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
    applyPlacement(topology, topology.nodes(), shardCount);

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
    }
    if (topology.getActiveShardCount() < shardCount || history.readShardCount() < shardCount) {
      history.saveShardCount(shardCount, admin.getLedger());
    }
    // In one step, so that no wallet id is assigned under a count in between.
    admin.updateTopology(current -> activateShards(current, shardCount));
    // Until then, a gateway may assign wallet ids under an earlier shard count.
    waitForTopologyPolls();
    history.saveWalletIds(admin.getLedger());
    if (restore.isRecovering()) {
      progressListener.accept(
          "Added shards take wallets only from %s on, so that repeated registrations keep their ids. If the old cluster had these shards, restore again with --shards."
              .formatted(Instant.ofEpochMilli(restore.recoveryEndMillis())));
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
    Topology topology = admin.fetchTopology();
    List<Node> remainingNodes =
        topology.nodes().stream().filter(other -> !other.equals(node)).toList();
    int requiredCount = Math.min(getReplicaCount(), getMinReplicaCount(topology));
    if (remainingNodes.size() < requiredCount) {
      throw new IllegalArgumentException(
          "removing %s would leave %d nodes for %d replicas of each shard: add a node first"
              .formatted(ServerId.ofNode(node.id()), remainingNodes.size(), requiredCount));
    }
    applyPlacement(topology, remainingNodes, topology.shards().size());
  }

  private void applyPlacement(Topology current, List<Node> nodes, int shardCount)
      throws IOException {
    List<Shard> targets =
        ShardPlacement.placeShards(
            nodes, current.shards(), shardCount, getReplicaCount(), ShardState.JOINING);
    for (Shard target : targets) {
      if (target.id() < current.shards().size()) {
        moveShard(current.getShard(target.id()), target);
      } else {
        requireReachable(target.replicas());
        applyStep(target);
      }
    }
  }

  private void moveShard(Shard source, Shard target) throws IOException {
    List<Integer> addedNodeIds =
        target.replicas().stream().filter(nodeId -> !source.replicas().contains(nodeId)).toList();
    requireReachable(addedNodeIds);
    List<Integer> allNodeIds =
        Stream.concat(source.replicas().stream(), addedNodeIds.stream()).sorted().toList();
    applyStep(new Shard(target.id(), allNodeIds, target.preferredLeader(), target.state()));
    for (int nodeId : addedNodeIds) {
      admin.waitForShard(target.id(), STEP_TIMEOUT, status -> status.findReplicaProblem(nodeId, 0));
    }
    // Clients look for the leader among the replicas in the topology.
    admin.waitForShard(
        target.id(),
        STEP_TIMEOUT,
        status ->
            target.replicas().stream().anyMatch(nodeId -> Objects.equals(nodeId, status.leaderId()))
                ? Optional.empty()
                : Optional.of("shard " + target.id() + " has no leader in " + target.replicas()));
    if (target.id() == 0 && !addedNodeIds.isEmpty()) {
      waitForTopologyPolls();
    }
    applyStep(target);
  }

  /** Lets running servers learn of shard 0's new replicas from its old ones, without an outage. */
  private static void waitForTopologyPolls() {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, 2 * ClusterDocuments.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Publishes the placement of one shard, and waits until its Raft group has those members. */
  private void applyStep(Shard shard) throws IOException {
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
    admin.waitForShard(
        shard.id(),
        STEP_TIMEOUT,
        status -> {
          if (shard.state() == ShardState.JOINING) {
            new ShardStarter(admin).foundJoiningShard(status);
          }
          return status.findMembershipProblem();
        });
  }

  private void requireReachable(List<Integer> nodeIds) {
    List<Integer> missingIds = new ArrayList<>(nodeIds);
    missingIds.removeAll(admin.readNodeStatuses(nodeIds).stream().map(NodeStatus::nodeId).toList());
    if (!missingIds.isEmpty()) {
      throw new IllegalStateException(
          ServerId.ofNode(missingIds.get(0))
              + " is unreachable: start it, then repeat this command");
    }
  }

  private int getReplicaCount() {
    return admin.getDirectory().readConfig().replicaCount();
  }

  private static Topology replaceShard(Topology topology, Shard shard) {
    // Nodes without a current member among them would found a second, empty Raft group.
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
