package org.offpay.cli.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.offpay.admin.ClusterStatus;
import org.offpay.admin.ClusterStatus.ServerStatus;
import org.offpay.admin.ServerId;
import org.offpay.cli.common.TextTable;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/** Renders a {@link ClusterStatus} as tables. */
final class StatusFormatter {
  private static final String ABSENT = "-";

  private StatusFormatter() {}

  static String formatStatus(ClusterStatus status, List<String> problems) {
    String summary =
        problems.isEmpty()
            ? "The cluster is healthy."
            : "Problems:\n  " + String.join("\n  ", problems);
    return formatServers(status.servers()) + "\n" + formatShards(status.shards()) + "\n" + summary;
  }

  private static TextTable formatServers(List<ServerStatus> servers) {
    TextTable table = new TextTable("SERVER", "ADDRESS", "ZONE", "READY");
    for (ServerStatus server : servers) {
      table.addRow(
          server.name(),
          server.address(),
          requireNonNullElse(server.zone(), ABSENT),
          server.problem() == null ? "yes" : "no");
    }
    return table;
  }

  private static TextTable formatShards(List<ShardStatus> shards) {
    TextTable table =
        new TextTable(
            "SHARD",
            "STATE",
            "LEADER",
            "REPLICAS",
            "TERM",
            "COMMIT INDEX",
            "PAYMENTS",
            "OUTBOX AGE");
    for (ShardStatus shard : shards) {
      table.addRow(
          shard.placement().id(),
          shard.placement().state().name().toLowerCase(Locale.ROOT),
          shard.leaderId() == null ? ABSENT : ServerId.ofNode(shard.leaderId()),
          shard.placement().replicas().stream().map(String::valueOf).collect(joining(",")),
          formatLeaderValue(shard, ReplicaStatus::term),
          formatLeaderValue(shard, ReplicaStatus::commitIndex),
          formatLeaderValue(shard, ReplicaStatus::paymentCount),
          formatLeaderValue(shard, leader -> leader.outboxAgeMillis() + " ms"));
    }
    return table;
  }

  private static Object formatLeaderValue(
      ShardStatus shard, Function<ReplicaStatus, Object> field) {
    return shard.findLeader().map(field).orElse(ABSENT);
  }
}
