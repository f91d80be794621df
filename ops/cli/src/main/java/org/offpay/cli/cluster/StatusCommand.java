package org.offpay.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterStatus;
import org.offpay.admin.ExpiryOperations;
import org.offpay.admin.HealingOperations;
import org.offpay.admin.Polling;
import org.offpay.api.policy.StoredPolicy;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.OutputOption;
import org.offpay.cluster.config.DocumentType;
import org.offpay.ledger.api.query.GetDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code offpay status}. */
@Command(
    name = "status",
    description = "Show the servers, shards and leaders. Exits with 1 unless all are healthy.")
public final class StatusCommand implements Callable<Integer> {
  record Report(
      boolean healthy,
      List<String> problems,
      List<String> notices,
      @JsonUnwrapped ClusterStatus status) {}

  private static final String CURRENCY_NOTICE =
      "A restore has left the currency unconfirmed, so phones can only upload. Run 'offpay bank policy --currency CODE --minor-unit-digits N'.";

  private static final DocumentType<StoredPolicy> POLICY_TYPE =
      DocumentType.ofJson(DocumentType.OPAQUE_POLICY.name(), StoredPolicy.class);

  @Mixin private ClusterOption cluster;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait at most this long for the cluster to become healthy.")
  private int waitSeconds;

  @Option(
      names = "--ignore-zones",
      description =
          "Accept that the loss of one zone would stop shards, as it must with two zones.")
  private boolean ignoresZones;

  @Mixin private OutputOption output;

  @Override
  public Integer call() {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      ClusterStatus status =
          Polling.pollValue(
              Duration.ofSeconds(waitSeconds),
              admin::readStatus,
              polled -> polled.listProblems().isEmpty());
      List<String> problems = ignoresZones ? status.listProblems() : status.listProblemsAndRisks();
      List<String> notices = new ArrayList<>(new ExpiryOperations(admin).listNotices(status));
      notices.addAll(status.liveZoneRisks());
      notices.addAll(new HealingOperations(admin).listNotices(status.shards().get(0)));
      if (problems.isEmpty() && hasUnconfirmedCurrency(admin)) {
        notices.add(CURRENCY_NOTICE);
      }
      output.printResult(
          new Report(problems.isEmpty(), problems, notices, status),
          StatusFormatter.formatStatus(status, problems)
              + notices.stream().map(notice -> "\nNote: " + notice).collect(Collectors.joining()));
      return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** It is no problem of the servers, because the operator waits for their health first. */
  private static boolean hasUnconfirmedCurrency(ClusterAdmin admin) {
    return admin
        .getLedger()
        .callShard(0, new GetDocument(POLICY_TYPE.name(), 0))
        .thenApply(
            document ->
                document.content() != null
                    && !POLICY_TYPE.decoder().apply(document.content()).hasConfirmedCurrency())
        .exceptionally(error -> false)
        .join();
  }
}
