package org.offpay.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.restore.BackupContent;
import org.offpay.admin.backup.restore.BackupRestorer;
import org.offpay.admin.backup.restore.RestoreOptions;
import org.offpay.cli.common.DurationText;
import org.offpay.cli.common.OutputOption;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.node.NodeServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay backup restore}. */
@Command(name = "restore", description = "Like 'init', but with the keys and data of a backup.")
final class BackupRestoreCommand implements Callable<Integer> {
  private static final String DEPLOYMENT_TEXT =
      """
      Restored %s
      %s
      Each node's data is in node-N/data; move it if you use --data-directory.
      """;
  private static final String ARCHIVE_TEXT =
      """
      The nodes settle at once, and copy the old archive from the path in node-N/data/archive-source.
      Mount or copy the backup there on at least one replica of each shard, or edit that file.
      Keep the backup until 'offpay status' is healthy.
      """;
  private static final String REHEARSAL_TEXT =
      """
      This is a rehearsal: no phone may reach the new cluster, which signs with the bank's keys.
      The root key was copied to %s: delete it with that cluster.
      Keep %s, and return it to offline storage.""";
  private static final String RECOVERY_TEXT =
      """
      The old cluster must never run again: both would settle the same payments.
      The old gateways may hold pending payments that the backup lacks. Before you start the new ones,
      copy the *.spool files in the data directory of each into a new gateway's 'data/spool'.
      The root key was copied to %s, which replaces %s: move it to offline storage.
      The ledger feed continues at cursor %s.
      If the backup predates the first deposit, confirm the currency with 'offpay bank policy --currency'.
      Admit phones, and have the bank's systems repeat their applied requests since that time,
      in any order, and again while they get write_open.
      Run 'offpay bank claims pay --all' until nothing is open.""";

  /** Extends {@code cluster.json}. {@code rootKeyCopiedTo} is the new offline directory. */
  private record Result(
      String clusterId,
      String rootPublicKey,
      int replicaCount,
      Topology topology,
      BackupContent content,
      String rootKeyCopiedTo) {}

  @Mixin private DirectoryOption directoryOption;
  @Mixin private LayoutOptions layout;
  @Mixin private OutputOption output;

  @Parameters(paramLabel = "BACKUP", description = "The directory that 'create' or 'follow' wrote.")
  private Path backupDirectory;

  @Option(
      names = "--offline-keys",
      paramLabel = "OFFLINE",
      required = true,
      description =
          "The latest 'offline' directory of the old cluster. Its root key is copied to DIR/offline, and it records the restore, except a rehearsal.")
  private Path offlineDirectory;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "Discard what happened after TIME, such as 2027-01-08T14:30:00Z or 2027-01-08T20:00+05:30.")
  private @Nullable OffsetDateTime until;

  @Option(
      names = "--grace-period",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "How long nothing expires, so that phones can upload again (default: 7d).")
  private long gracePeriodMillis = RestoreOptions.DEFAULT.gracePeriod().toMillis();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "The old cluster's shard count, if neither BACKUP nor OFFLINE is recent enough to have it.")
  private int minShardCount = RestoreOptions.DEFAULT.minShardCount();

  @Option(
      names = "--rehearsal",
      description = "Allow the old cluster to keep running. No phone may reach the new one.")
  private boolean isRehearsal;

  @Override
  public Integer call() throws IOException {
    RestoreOptions options =
        new RestoreOptions(
            until == null ? Long.MAX_VALUE : until.toInstant().toEpochMilli(),
            Duration.ofMillis(gracePeriodMillis),
            minShardCount,
            isRehearsal);
    ClusterDirectory directory = directoryOption.getDirectory();
    BackupContent content =
        new BackupRestorer(
                new BackupDirectory(backupDirectory),
                offlineDirectory,
                options,
                NodeServer::restoreReplica)
            .restoreCluster(directory, layout.createLayout(minShardCount));
    ClusterConfig config = directory.readConfig();
    output.printResult(
        new Result(
            config.clusterId(),
            config.rootPublicKey(),
            config.replicaCount(),
            config.topology(),
            content,
            directory.getOfflineDirectory().toString()),
        describeRestore(directory, content));
    return ExitCode.OK;
  }

  private String describeRestore(ClusterDirectory directory, BackupContent content) {
    boolean hasDeferredArchive =
        directory.listServers().stream()
            .map(server -> directory.getServerDirectory(server).resolve(FileNames.DATA_DIRECTORY))
            .anyMatch(data -> Files.exists(data.resolve(FileNames.ARCHIVE_SOURCE)));
    return (DEPLOYMENT_TEXT
            + (hasDeferredArchive ? ARCHIVE_TEXT : "")
            + (isRehearsal ? REHEARSAL_TEXT : RECOVERY_TEXT))
        .formatted(
            BackupCommand.describeLedger(
                content.totals(),
                directory.readTopology().shards().size(),
                content.restoredToMillis()),
            LayoutOptions.describeDeployment(directory, directory.listServers()),
            directory.getOfflineDirectory(),
            offlineDirectory,
            content.feedCursor());
  }
}
