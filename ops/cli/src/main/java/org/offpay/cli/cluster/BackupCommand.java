package org.offpay.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BackupManifest;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.restore.BackupContent;
import org.offpay.admin.backup.restore.BackupVerifier;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.ledger.api.query.SnapshotTotals;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay backup}. */
@Command(
    name = "backup",
    description = "Back up a running cluster, or restore it as a new one.",
    subcommands = {BackupFollowCommand.class, BackupRestoreCommand.class})
public final class BackupCommand {
  @Command(name = "create", description = "Download a consistent copy of all shards.")
  void createBackup(
      @Parameters(paramLabel = "BACKUP", description = "A new or empty directory.")
          Path backupDirectory,
      @Option(
              names = "--previous",
              paramLabel = "BACKUP",
              description =
                  "An earlier backup on the same volume. Its unchanged files are hard-linked instead of downloaded, and it can be deleted afterwards.")
          @Nullable Path previousDirectory,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws IOException {
    BaseBackup previous =
        previousDirectory == null
            ? null
            : new BackupDirectory(previousDirectory)
                .findLatestBase()
                .orElseThrow(
                    () -> new IOException(previousDirectory + " holds no complete backup"));
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      BackupManifest manifest = BackupWriter.writeBackup(admin, backupDirectory, previous);
      output.printResult(
          manifest,
          "Backed up "
              + describeLedger(
                  manifest.totals(), manifest.shards().size(), manifest.startedAtMillis()));
    }
  }

  @Command(
      name = "verify",
      description = "Check every file of a backup, and replay it. Needs no keys.")
  void verifyBackup(
      @Parameters(
              paramLabel = "BACKUP",
              description = "The directory that 'create' or 'follow' wrote.")
          Path backupDirectory,
      @Option(
              names = "--work-directory",
              paramLabel = "DIR",
              defaultValue = "${sys:java.io.tmpdir}",
              description = "Holds a temporary copy of the ledger (default: ${DEFAULT-VALUE}).")
          Path workDirectory,
      @Mixin OutputOption output)
      throws IOException {
    BackupContent content =
        BackupVerifier.verifyBackup(new BackupDirectory(backupDirectory), workDirectory);
    output.printResult(
        content,
        "The backup is intact. It restores "
            + describeLedger(content.totals(), content.shardCount(), content.restoredToMillis()));
  }

  static String describeLedger(SnapshotTotals totals, int shardCount, long timeMillis) {
    return "%d wallets on %d shards, with every receipt issued before %s."
        .formatted(totals.walletCount(), shardCount, Instant.ofEpochMilli(timeMillis));
  }
}
