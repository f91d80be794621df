package org.offpay.cli.cluster;

import java.util.List;
import java.util.Map;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ServerId;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay override-recovery}. */
@Command(
    name = "override-recovery",
    description = "Make a recovering node stop waiting for members that are lost. May lose data.")
public final class OverrideRecoveryCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "The node that waits, as node-N.")
  private String name;

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that payments held only by the lost members may be lost.")
  private boolean isDataLossAccepted;

  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;

  @Override
  public void run() {
    ServerId node = ServerId.parse(name);
    if (!node.isNode()) {
      throw new IllegalArgumentException("NODE must be node-N, got " + node);
    }
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      ShardClient client = admin.getLedger().getShardClient();
      List<ReplicaStatus> waiting =
          client.getNodeStatus(node.index()).join().replicas().stream()
              .filter(replica -> !replica.awaitedNodeIds().isEmpty())
              .toList();
      requireConfirmation(node, waiting);
      List<Integer> shardIds = waiting.stream().map(ReplicaStatus::shard).toList();
      shardIds.forEach(
          shardId -> new NodeAdminClient(client, node.index()).overrideRecovery(shardId).join());
      output.printResult(
          Map.of("shards", shardIds), node + " no longer waits in shards " + shardIds + ".");
    }
  }

  private void requireConfirmation(ServerId node, List<ReplicaStatus> waiting) {
    if (waiting.isEmpty()) {
      throw new IllegalStateException(node + " is not waiting for any member");
    }
    if (!isDataLossAccepted) {
      List<ServerId> awaited =
          waiting.stream()
              .flatMap(replica -> replica.awaitedNodeIds().stream())
              .distinct()
              .map(ServerId::ofNode)
              .toList();
      throw new IllegalArgumentException(
          "%s waits for %s, which may hold the only copy of settled payments: start them, or pass --accept-data-loss"
              .formatted(node, awaited));
    }
  }
}
