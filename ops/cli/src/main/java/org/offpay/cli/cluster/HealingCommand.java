package org.offpay.cli.cluster;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.HealingOperations;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.DurationText;
import org.offpay.cli.common.OutputOption;
import org.offpay.ledgerclient.placement.HealingSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code offpay healing}. Each subcommand prints the resulting state. */
@Command(
    name = "healing",
    description = "Show, pause and resume the automatic replacement of failed replicas.")
public final class HealingCommand {
  record Report(boolean paused, long delaySeconds, List<String> notices) {}

  @Command(name = "show", description = "Show the settings, and what healing is doing.")
  void showHealing(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, HealingOperations::readSettings);
  }

  @Command(
      name = "pause",
      description = "Start no move, as during maintenance. A replica that is being copied joins.")
  void pauseHealing(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, operations -> operations.setPaused(true));
  }

  @Command(
      name = "resume",
      description = "End a pause. Replicas that have been down for the delay move at once.")
  void resumeHealing(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, operations -> operations.setPaused(false));
  }

  @Command(
      name = "set-delay",
      description = "Set how long a node must be down to lose replicas, and up to regain them.")
  void setDelay(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Parameters(
              paramLabel = "DURATION",
              converter = DurationText.class,
              description = "From 5s to 7d; a new cluster has 5m. Let it exceed a reboot.")
          long delayMillis) {
    runOperation(
        cluster, output, operations -> operations.setDelay(Duration.ofMillis(delayMillis)));
  }

  private static void runOperation(
      ClusterOption cluster,
      OutputOption output,
      Function<HealingOperations, HealingSettings> operation) {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      HealingOperations operations = new HealingOperations(admin);
      HealingSettings settings = operation.apply(operations);
      admin.fetchTopology();
      List<String> notices = operations.listNotices(admin.readShardStatus(0));
      output.printResult(
          new Report(settings.paused(), settings.delaySeconds(), notices),
          (settings.paused() ? "" : "Healing is on. ")
              + "The delay is %s."
                  .formatted(DurationText.formatMillis(settings.getDelay().toMillis()))
              + notices.stream().map(notice -> "\n" + notice).collect(Collectors.joining()));
    }
  }
}
