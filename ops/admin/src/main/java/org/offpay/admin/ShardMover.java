package org.offpay.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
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
import org.offpay.ledgerclient.placement.ClusterLoad;
import org.offpay.ledgerclient.placement.ShardMove;
import org.offpay.ledgerclient.placement.ShardPlacement;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.NodeStatus;

/**
 * Moves and adds the shards of a running cluster. A new replica catches up before an old one
 * leaves, so redundancy never drops. Repeating an interrupted operation completes it.
 */
public final class ShardMover {
  private static final Duration BLOCKED_STEP_TIMEOUT = Duration.ofSeconds(30);
  private static final long COMMAND_TIMEOUT_MILLIS = 60_000;

  private final ClusterAdmin admin;
  private final HealingOperations healing;
  private final Consumer<String> progressListener;

  public ShardMover(ClusterAdmin admin, Consumer<String> progressListener) {
    this.admin = admin;
    healing = new HealingOperations(admin);
    this.progressListener = progressListener;
  }

  /** Spreads the replicas and leaders over all nodes and zones. */
  public void rebalanceShards() throws IOException {
    healing.runWithoutHealing(
        () -> {
          Topology topology = cancelBlockedMoves();
          balanceShards(topology, listAvailableNodes(topology), Set.of());
        });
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
    healing.runWithoutHealing(
        () -> {
          Topology placed = cancelBlockedMoves();
          applyPlacement(
              createPlacement(placed, listAvailableNodes(placed))
                  .addShards(shardCount, getReplicaCount()));
        });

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

  /**
   * Moves all replicas off {@code node}, and runs {@code removal} before healing can return one.
   */
  void drainNode(Node node, IORunnable removal) throws IOException {
    healing.runWithoutHealing(
        () -> {
          drainNode(node);
          removal.run();
        });
  }

  private void drainNode(Node node) throws IOException {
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
      if (status.listJoiningNodes().stream().anyMatch(status::isDown)) {
        Shard members = ShardMove.findCancellation(status).orElseThrow();
        publishShard(shard, members);
        moveShard(members);
      }
    }
    return admin.fetchTopology();
  }

  /** Omits the nodes that healing has emptied and that are still down. */
  private List<Node> listAvailableNodes(Topology topology) {
    Set<Integer> deadIds =
        findUnreachable(
            healing.readSettings().vacatedNodeIds().stream()
                .filter(nodeId -> topology.findNode(nodeId).isPresent())
                .filter(nodeId -> topology.getShardsOn(nodeId).isEmpty())
                .toList());
    return topology.nodes().stream().filter(node -> !deadIds.contains(node.id())).toList();
  }

  private void balanceShards(Topology current, List<Node> nodes, Set<Integer> unreachableIds)
      throws IOException {
    applyPlacement(
        createPlacement(current, nodes).balanceShards(getReplicaCount(), unreachableIds));
  }

  private ShardPlacement createPlacement(Topology current, List<Node> nodes) {
    return new ShardPlacement(
        nodes, current.shards(), readLoad(current.nodes().stream().map(Node::id).toList()));
  }

  private ClusterLoad readLoad(List<Integer> nodeIds) {
    return ClusterLoad.readLoad(admin.getLedger().getShardClient(), nodeIds).join();
  }

  private void applyPlacement(List<Shard> targets) throws IOException {
    for (Shard target : targets) {
      Topology topology = admin.fetchTopology();
      if (target.id() < topology.shards().size()) {
        requireReachable(ShardMove.listMissing(target, topology.getShard(target.id())));
      } else {
        requireReachable(target.replicas());
        publishShard(null, target);
      }
      moveShard(target);
    }
  }

  private void moveShard(Shard target) throws IOException {
    ShardMove move = new ShardMove(target, BLOCKED_STEP_TIMEOUT);
    long previousNanos = System.nanoTime();
    while (true) {
      ShardStatus status = admin.readShardStatus(target.id());
      ClusterLoad load = readLoad(List.copyOf(status.replicas().keySet()));
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - previousNanos);
      previousNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
      ShardMove.Step step =
          move.selectStep(admin.getLedger().getTopology(), status, load, elapsedMillis);
      if (step instanceof ShardMove.Finish) {
        return;
      } else if (step instanceof ShardMove.Fail failure) {
        throw new IllegalStateException(failure.reason());
      } else if (step instanceof ShardMove.Publish publish) {
        publishShard(status.placement(), publish.placement());
      } else {
        Polling.sleepInterval(step);
      }
    }
  }

  /** Lets every running server learn the current topology. */
  private static void waitForTopologyPolls() {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, 2 * ClusterDocuments.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * Changes nothing if another process has changed the shard meanwhile.
   *
   * @param expected null for a new shard
   */
  private void publishShard(@Nullable Shard expected, Shard shard) throws IOException {
    progressListener.accept(
        "shard %d: %s on nodes %s, led by node %d"
            .formatted(
                shard.id(),
                shard.state() == ShardState.ACTIVE ? "active" : "joining",
                shard.replicas(),
                shard.preferredLeader()));
    admin.updateTopology(
        topology -> {
          List<Shard> shards = new ArrayList<>(topology.shards());
          if (shard.id() == shards.size()) {
            shards.add(shard);
          } else if (shards.get(shard.id()).equals(expected)) {
            shards.set(shard.id(), shard);
          }
          return topology.withShards(shards);
        });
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

  private static int getMinReplicaCount(Topology topology) {
    return topology.shards().stream()
        .mapToInt(shard -> shard.replicas().size())
        .min()
        .orElseThrow();
  }
}
