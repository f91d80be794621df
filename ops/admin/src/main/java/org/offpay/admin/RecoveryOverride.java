package org.offpay.admin;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.offpay.cluster.config.Topology;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.admin.RecoveryWait;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardClient;

/** The waits of one node that an operator can end. */
public final class RecoveryOverride {
  private final ClusterAdmin admin;
  private final ServerId node;
  private final NodeAdminClient client;
  private final Map<Integer, RecoveryWait> waitsByShard = new TreeMap<>();
  private final Set<Integer> awaitedNodeIds = new TreeSet<>();

  /** Reads the waits of {@code node}, and fails if an override can end none. */
  public RecoveryOverride(ClusterAdmin admin, ServerId node) {
    this.admin = admin;
    this.node = node;
    ShardClient shardClient = admin.getLedger().getShardClient();
    client = new NodeAdminClient(shardClient, node.index());
    for (ReplicaStatus replica : shardClient.getNodeStatus(node.index()).join().replicas()) {
      if (!replica.caughtUp() && replica.role() != ReplicaRole.FAILED) {
        awaitedNodeIds.addAll(replica.awaitedNodeIds());
        RecoveryWait wait = client.getRecoveryWait(replica.shard()).join();
        if (wait.consent() != null && wait.consent() != RecoveryConsent.FOUND) {
          waitsByShard.put(replica.shard(), wait);
        }
      }
    }
    if (waitsByShard.isEmpty()) {
      throw new IllegalStateException(
          awaitedNodeIds.isEmpty()
              ? node
                  + " has no wait that an override can end. If it waits for a leader, override the other members that wait; if none does, restart it and repeat this"
              : describeWait()
                  + ", and an override needs a running majority with at least one log: start the lost nodes with empty disks, or restore a backup");
    }
    listExportOnlyShards().forEach(this::requireExportableShard);
  }

  public String describeWait() {
    return node
        + " waits for "
        + (awaitedNodeIds.isEmpty()
            ? "other disks"
            : awaitedNodeIds.stream().map(ServerId::ofNode).toList());
  }

  public List<Integer> listShards() {
    return List.copyOf(waitsByShard.keySet());
  }

  /** Returns the shards that may have lost commits, and would serve only backups. */
  public List<Integer> listExportOnlyShards() {
    return listShards(RecoveryConsent.EXPORT_ONLY);
  }

  /** Returns the shards in which the node's log names no other member. */
  public List<Integer> listSoleMemberShards() {
    return listShards(RecoveryConsent.SOLE_MEMBER);
  }

  private List<Integer> listShards(RecoveryConsent consent) {
    return waitsByShard.entrySet().stream()
        .filter(entry -> entry.getValue().consent() == consent)
        .map(Map.Entry::getKey)
        .toList();
  }

  public void endWaits() {
    if (!listExportOnlyShards().isEmpty()) {
      requireStoppedGateways();
    }
    waitsByShard.forEach(
        (shardId, wait) -> {
          if (!client.endRecoveryWait(shardId, wait).join()) {
            throw new IllegalStateException(
                "the wait of %s in shard %d has changed: check 'offpay status'"
                    .formatted(node, shardId));
          }
        });
  }

  private void requireExportableShard(int shardId) {
    ShardStatus shard = admin.readShardStatus(shardId);
    if (shard.leaderId() != null) {
      throw new IllegalStateException(
          "shard %d has a leader, so it has lost nothing: repair the links of %s"
              .formatted(shardId, node));
    }
    ReplicaStatus waiting = shard.replicas().get(node.index());
    for (int nodeId : waiting == null ? awaitedNodeIds : waiting.awaitedNodeIds()) {
      ReplicaStatus awaited = shard.replicas().get(nodeId);
      if (awaited != null && awaited.role() != ReplicaRole.FAILED) {
        throw new IllegalStateException(
            "%s waits in shard %d for %s, which is running: let it finish its start, or repair their link"
                .formatted(node, shardId, ServerId.ofNode(nodeId)));
      }
    }
    for (int nodeId : shard.replicas().keySet()) {
      // A node of release 0.6.0 refuses this request, and would serve clients as a leader.
      new NodeAdminClient(admin.getLedger().getShardClient(), nodeId)
          .getRecoveryWait(shardId)
          .exceptionally(
              error -> {
                throw new IllegalStateException(
                    "%s cannot make shard %d export-only: upgrade, repair or stop it"
                        .formatted(ServerId.ofNode(nodeId), shardId),
                    error);
              })
          .join();
    }
  }

  /** The restore would lose what the other shards confirm after the backup. */
  private void requireStoppedGateways() {
    for (Topology.Gateway gateway : admin.getLedger().getTopology().gateways()) {
      if (admin.getMonitoring().fetchMetrics(gateway.getMonitoringAddress()).join().isPresent()) {
        throw new IllegalStateException(
            ServerId.ofGateway(gateway.id())
                + " is running: stop every gateway before a shard becomes export-only");
      }
    }
  }
}
