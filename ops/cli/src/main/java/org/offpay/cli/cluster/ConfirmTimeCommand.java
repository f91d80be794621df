package org.offpay.cli.cluster;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.offpay.admin.ClusterAdmin;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.transport.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code offpay confirm-time}. */
@Command(
    name = "confirm-time",
    description = "Confirm the nodes' clocks after a long outage, so that expiry catches up.")
public final class ConfirmTimeCommand implements Runnable {
  @Parameters(
      paramLabel = "TIME",
      description =
          "The present time to within 10 minutes, such as 2027-03-01T14:05+05:30. Read it from a"
              + " clock that does not share the servers' time source: expiry cannot be undone.")
  private OffsetDateTime time;

  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;

  @Override
  public void run() {
    List<ConfirmTime.Result> results = new ArrayList<>();
    TextTable table = new TextTable("SHARD", "CONFIRMED TIME", "PREVIOUSLY");
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      for (Topology.Shard shard : admin.fetchTopology().shards()) {
        ConfirmTime.Result result = confirmShard(admin, shard.id());
        results.add(result);
        table.addRow(
            shard.id(),
            Instant.ofEpochMilli(result.confirmedMillis()),
            Instant.ofEpochMilli(result.previousMillis()));
      }
    }
    output.printResult(Map.of("shards", results), table.toString().stripTrailing());
  }

  private ConfirmTime.Result confirmShard(ClusterAdmin admin, int shard) {
    try {
      return admin
          .getLedger()
          .callShard(shard, new ConfirmTime(time.toInstant().toEpochMilli()))
          .join();
    } catch (CompletionException e) {
      throw new IllegalStateException(
          "cannot confirm the time of shard %d and the shards after it: %s"
              .formatted(shard, Futures.unwrapError(e).getMessage()),
          e);
    }
  }
}
