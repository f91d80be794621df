package org.offpay.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.offpay.admin.PendingFoundings.Founding;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.admin.RecoveryWait;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;

/**
 * Gives waiting replicas the consents that follow from the operator's own files. A node that does
 * not answer keeps waiting, and a later call tries again.
 */
final class ShardStarter {
  private static final Duration FIRST_COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterAdmin admin;
  private final PendingFoundings foundings;

  ShardStarter(ClusterAdmin admin) {
    this.admin = admin;
    foundings = new PendingFoundings(admin.getDirectory());
  }

  /** Starts the pending shards of {@code init} or of a restore. */
  void startShards(List<ShardStatus> shards) throws IOException {
    if (foundings.isEmpty()) {
      return;
    }
    List<Integer> foundedIds = new ArrayList<>();
    for (ShardStatus shard : shards) {
      if (hasCommit(shard)) {
        foundings.deleteFounding(shard.placement().id());
      } else if (foundPendingShard(shard)) {
        foundedIds.add(shard.placement().id());
      }
    }
    for (int shardId : foundedIds) {
      if (hasCommit(
          Polling.pollValue(
              FIRST_COMMIT_TIMEOUT,
              () -> admin.readShardStatus(shardId),
              ShardStarter::hasCommit))) {
        foundings.deleteFounding(shardId);
      }
    }
  }

  /** Returns whether a member has accepted the founding. */
  private boolean foundPendingShard(ShardStatus shard) throws IOException {
    int shardId = shard.placement().id();
    Founding founding = foundings.findFounding(shardId).orElse(null);
    if (founding == null || !shard.replicas().keySet().containsAll(shard.placement().replicas())) {
      return false;
    }
    if (founding.consent() == RecoveryConsent.SOLE_MEMBER) {
      return confirmSoleMember(shard);
    }
    if (founding.foundingIds().isEmpty()) {
      founding = new Founding(RecoveryConsent.FOUND, readFoundingIds(shard));
      if (!founding.foundingIds().keySet().containsAll(shard.placement().replicas())) {
        return false;
      }
      foundings.saveFounding(shardId, founding);
    }
    return sendFoundings(shardId, founding.foundingIds());
  }

  private Map<Integer, String> readFoundingIds(ShardStatus shard) {
    Map<Integer, String> foundingIds = new TreeMap<>();
    for (int nodeId : listRecoveringNodes(shard)) {
      RecoveryWait wait =
          connectNode(nodeId)
              .getRecoveryWait(shard.placement().id())
              .exceptionally(unanswered -> RecoveryWait.NONE)
              .join();
      if (wait.consent() == RecoveryConsent.FOUND) {
        foundingIds.put(nodeId, wait.foundingId());
      }
    }
    return foundingIds;
  }

  private boolean sendFoundings(int shardId, Map<Integer, String> foundingIds) {
    boolean isAccepted = false;
    for (Map.Entry<Integer, String> entry : foundingIds.entrySet()) {
      isAccepted |=
          endWait(
              entry.getKey(), shardId, new RecoveryWait(RecoveryConsent.FOUND, entry.getValue()));
    }
    return isAccepted;
  }

  /**
   * Returns whether a member has accepted. A shard that is gaining its second still has only one.
   */
  boolean confirmSoleMember(ShardStatus shard) {
    int shardId = shard.placement().id();
    for (int nodeId : listRecoveringNodes(shard)) {
      // The cached topology, from which the placement comes, may be older than cluster.json.
      if (shard.isSoleMember(nodeId)
          && admin.getDirectory().readTopology().shards().stream()
              .allMatch(
                  saved ->
                      saved.id() != shardId
                          || shard.placement().replicas().containsAll(saved.replicas()))) {
        return endWait(nodeId, shardId, new RecoveryWait(RecoveryConsent.SOLE_MEMBER, ""));
      }
    }
    return false;
  }

  private boolean endWait(int nodeId, int shardId, RecoveryWait wait) {
    return connectNode(nodeId)
        .endRecoveryWait(shardId, wait)
        .exceptionally(unanswered -> false)
        .join();
  }

  private NodeAdminClient connectNode(int nodeId) {
    return new NodeAdminClient(admin.getLedger().getShardClient(), nodeId);
  }

  private static List<Integer> listRecoveringNodes(ShardStatus shard) {
    return shard.replicas().entrySet().stream()
        .filter(entry -> entry.getValue().role() == ReplicaRole.RECOVERING)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasCommit(ShardStatus shard) {
    return shard.replicas().values().stream().anyMatch(replica -> replica.commitIndex() > 0);
  }
}
