package org.offpay.cli.cluster;

import java.util.List;
import java.util.Map;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.RecoveryOverride;
import org.offpay.admin.ServerId;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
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

  @Option(
      names = "--export-only",
      description =
          "Confirm that shards without an intact majority serve only backups from now on, so the cluster must be restored.")
  private boolean isExportOnlyAccepted;

  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;

  @Override
  public void run() {
    ServerId node = ServerId.parse(name);
    if (!node.isNode()) {
      throw new IllegalArgumentException("NODE must be node-N, got " + node);
    }
    try (ClusterAdmin admin = cluster.connectAdmin()) {

      RecoveryOverride override = new RecoveryOverride(admin, node);
      requireConfirmation(override);
      override.endWaits();
      List<Integer> exportOnlyIds = override.listExportOnlyShards();
      String text = node + " no longer waits in shards " + override.listShards() + ".";
      if (!exportOnlyIds.isEmpty()) {
        text +=
            "\nShards "
                + exportOnlyIds
                + " are export-only. Run 'offpay backup create', then 'offpay backup restore'.";
      }
      output.printResult(
          Map.of("shards", override.listShards(), "export_only_shards", exportOnlyIds), text);
    }
  }

  private void requireConfirmation(RecoveryOverride override) {
    if (!override.listExportOnlyShards().isEmpty() && !isExportOnlyAccepted) {
      throw new IllegalArgumentException(
          "%s, and shards %s have no intact majority, so they cannot resume: bring a lost disk back, restore a continuous backup, or pass --accept-data-loss --export-only to back up and restore what remains"
              .formatted(override.describeWait(), override.listExportOnlyShards()));
    }
    if (!isDataLossAccepted && !override.listSoleMemberShards().isEmpty()) {
      throw new IllegalArgumentException(
          "the disk of %s names no other member of shards %s. If it is an old copy, it would start a second ledger: start the cluster's other nodes, or pass --accept-data-loss if the disk is current"
              .formatted(name, override.listSoleMemberShards()));
    }
    if (!isDataLossAccepted) {
      throw new IllegalArgumentException(
          override.describeWait()
              + ", which may hold the only copy of settled payments: start them, or pass --accept-data-loss if no running member's disk is an old copy");
    }
  }
}
