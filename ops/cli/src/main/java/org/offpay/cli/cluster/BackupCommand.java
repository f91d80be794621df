package org.offpay.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.backup.BackupManifest;
import org.offpay.admin.backup.BackupRestorer;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.node.NodeServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay backup}. */
@Command(name = "backup", description = "Back up a running cluster, or restore it as a new one.")
public final class BackupCommand {
  @Command(name = "create", description = "Download a consistent copy of all shards.")
  void createBackup(
      @Parameters(paramLabel = "BACKUP", description = "A new or empty directory.")
          Path backupDirectory,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      BackupManifest manifest = BackupWriter.writeBackup(admin, backupDirectory);
      output.printResult(manifest, "Backed up " + describeContent(manifest));
    }
  }

  @Command(name = "restore", description = "Like 'init', but with the keys and data of a backup.")
  void restoreBackup(
      @Parameters(paramLabel = "BACKUP", description = "The directory that 'create' wrote.")
          Path backupDirectory,
      @Option(
              names = "--offline-keys",
              paramLabel = "OFFLINE",
              required = true,
              description = "The 'offline' directory of the cluster that was backed up.")
          Path offlineDirectory,
      @Mixin DirectoryOption directoryOption,
      @Mixin LayoutOptions layout,
      @Mixin OutputOption output)
      throws IOException {
    BackupRestorer restorer =
        new BackupRestorer(backupDirectory, offlineDirectory, NodeServer::restoreReplica);
    ClusterDirectory directory = directoryOption.getDirectory();
    restorer.restoreCluster(directory, layout.createLayout(restorer.getManifest().shards().size()));
    output.printResult(
        directory.readConfig(),
        "Restored "
            + describeContent(restorer.getManifest())
            + "\n\n"
            + LayoutOptions.describeDeployment(directory, directory.listServers())
            + "\nEach node's data is in node-N/data; move it if you use --data-directory."
            + "\nStop the old cluster first: both would settle the same payments.");
  }

  private static String describeContent(BackupManifest manifest) {
    return "%d wallets on %d shards, with every receipt issued before %s."
        .formatted(
            manifest.totals().walletCount(),
            manifest.shards().size(),
            Instant.ofEpochMilli(manifest.startedAtMillis()));
  }
}
