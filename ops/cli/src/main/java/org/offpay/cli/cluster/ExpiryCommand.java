package org.offpay.cli.cluster;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ExpiryOperations;
import org.offpay.admin.ExpiryOperations.ShardExpiry;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.DurationText;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.ledger.api.query.ExpiryState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay expiry}. Each subcommand prints the resulting state of every shard. */
@Command(name = "expiry", description = "Show, stop, resume and advance the expiry of allowances.")
public final class ExpiryCommand {
  @Command(
      name = "show",
      description = "Show up to which upload deadline each shard has expired allowances.")
  void showExpiry(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, ExpiryOperations::readStates);
  }

  @Command(
      name = "stop",
      description =
          "Let no payment expire and no escrow return, while phones or gateways are cut off.")
  void stopExpiry(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, ExpiryOperations::stopExpiry);
  }

  @Command(
      name = "resume",
      description =
          "Continue expiry from where it was stopped. The lag then closes by 10%% of the time.")
  void resumeExpiry(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    runOperation(cluster, output, ExpiryOperations::resumeExpiry);
  }

  @Command(
      name = "advance",
      description =
          "Confirm the nodes' clocks and, unless expiry is stopped, close its lag at once.")
  void advanceExpiry(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--ignore-servers",
              description = "Advance although a server may hold packets, which can then expire.")
          boolean ignoresServers,
      @Parameters(
              paramLabel = "TIME",
              description =
                  "The present time to within 10 minutes, such as 2027-03-01T14:05+05:30. Read it from a"
                      + " clock that does not share the servers' time source: expiry cannot be undone.")
          OffsetDateTime time) {
    runOperation(
        cluster,
        output,
        operations -> {
          List<String> problems = ignoresServers ? List.of() : operations.listServerProblems();
          if (!problems.isEmpty()) {
            throw new IllegalStateException(
                "an advance could expire packets that a server still holds (%s): repeat this later, or pass --ignore-servers"
                    .formatted(String.join("; ", problems)));
          }
          return operations.advanceExpiry(time.toInstant());
        });
  }

  private static void runOperation(
      ClusterOption cluster,
      OutputOption output,
      Function<ExpiryOperations, List<ShardExpiry>> operation) {
    List<ShardExpiry> answers;
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      answers = operation.apply(new ExpiryOperations(admin));
    }
    TextTable table = new TextTable("SHARD", "STATE", "EXPIRY TIME", "MARGIN", "LAG");
    for (ShardExpiry answer : answers) {
      ExpiryState state = answer.state();
      if (state == null) {
        table.addRow(answer.shard(), "unknown", "-", "-", "-");
      } else {
        table.addRow(
            answer.shard(),
            describeState(state),
            formatTime(state.expiryTimeMillis()),
            DurationText.formatMillis(state.marginMillis()),
            formatLag(state.lagMillis()));
      }
    }
    output.printResult(Map.of("shards", answers), table.toString().stripTrailing());
    String errors =
        answers.stream()
            .filter(answer -> answer.state() == null)
            .map(answer -> "shard " + answer.shard() + ": " + answer.error())
            .collect(Collectors.joining("; "));
    if (!errors.isEmpty()) {
      throw new IllegalStateException("repeat this command, which failed for " + errors);
    }
  }

  private static String describeState(ExpiryState state) {
    if (state.isStopped()) {
      return "stopped";
    }
    return state.isRunning()
        ? "running"
        : "grace period until " + formatTime(state.graceEndMillis());
  }

  private static Instant formatTime(long timeMillis) {
    return Instant.ofEpochSecond(timeMillis / 1_000);
  }

  private static String formatLag(long lagMillis) {
    Duration lag = Duration.ofMillis(lagMillis);
    return "%dh %02dm %02ds".formatted(lag.toHours(), lag.toMinutesPart(), lag.toSecondsPart());
  }
}
