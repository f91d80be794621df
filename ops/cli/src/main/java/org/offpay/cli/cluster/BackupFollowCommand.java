package org.offpay.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.follow.BackupFollower;
import org.offpay.admin.backup.follow.BaseSchedule;
import org.offpay.admin.backup.follow.FollowerMonitoring;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.DurationText;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.monitoring.MonitoringServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code offpay backup follow}. Every write is crash-safe, so any signal may end it. */
@Command(
    name = "follow",
    description =
        "Keep a backup current to within seconds, until stopped. Run it outside the cluster.")
final class BackupFollowCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterOption cluster;

  @Parameters(paramLabel = "BACKUP", description = "A new or empty directory, or one to resume.")
  private Path backupDirectory;

  @Option(
      names = "--monitoring-address",
      paramLabel = "HOST:PORT",
      description =
          "Serves /metrics and /ready to the cluster's monitoring tokens (default: ${DEFAULT-VALUE}).")
  private String monitoringAddress = "127.0.0.1:7499";

  @Option(
      names = "--base-interval",
      paramLabel = "DURATION",
      converter = DurationText.class,
      defaultValue = "1d",
      description =
          "How often to download a full copy, which shortens a restore (default: ${DEFAULT-VALUE}).")
  private long baseIntervalMillis;

  @Option(
      names = "--keep-bases",
      paramLabel = "N",
      description =
          "The number of full copies to keep, with the log since the oldest (default: ${DEFAULT-VALUE}).")
  private int keptBaseCount = 2;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    BaseSchedule schedule = new BaseSchedule(Duration.ofMillis(baseIntervalMillis), keptBaseCount);
    Address address = Address.parse(monitoringAddress);
    BackupDirectory backup = new BackupDirectory(backupDirectory);
    try (ClusterAdmin admin = cluster.connectAdmin();
        BackupFollower follower = new BackupFollower(admin, backup, schedule, this::printEvent);
        MonitoringServer monitoring =
            FollowerMonitoring.startServer(address, admin.getDirectory(), backup, follower)) {
      printEvent(
          "Following the cluster. Metrics: http://%s/metrics"
              .formatted(new Address(address.host(), monitoring.getPort())));
      follower.start();
      follower.waitForFailure();
    }
    return ExitCode.OK;
  }

  private void printEvent(String text) {
    command
        .commandLine()
        .getOut()
        .println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + text);
  }
}
