package org.offpay.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.Currency;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.audit.AuditReport;
import org.offpay.audit.FullAudit;
import org.offpay.audit.Violations;
import org.offpay.cli.bank.BankApiCommand;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks that no money was created or lost. */
@Command(
    name = "audit",
    description =
        "Take a snapshot and check that balances plus escrow equal deposits minus withdrawals.")
public final class AuditCommand extends BankApiCommand {
  @Option(
      names = "--full",
      description =
          "Also recompute every wallet from the feed, verify the payers' signatures and compare the replicas. Continues from the last one that passed.")
  private boolean isFull;

  @Option(
      names = "--baseline",
      paramLabel = "DIRECTORY",
      description =
          "Recompute balances from this output of 'offpay bank export'. Implies --complete.")
  private @Nullable Path baseline;

  @Option(
      names = "--complete",
      description =
          "Replay all retained events, whatever earlier audits have verified. Implies --full.")
  private boolean isComplete;

  @Option(
      names = "--checkpoint",
      paramLabel = "DIRECTORY",
      description =
          "Where --full keeps what it has verified (default: audit-checkpoint beside cluster.json).")
  private @Nullable Path checkpointDirectory;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    Violations violations = new Violations();
    FullAudit.Result fullAudit =
        isFull || isComplete || baseline != null
            ? new FullAudit(bank, violations, this::printNotice).auditLedger(createOptions())
            : null;
    Snapshot snapshot =
        fullAudit == null ? bank.executeScan(BankCalls.takeSnapshot()) : fullAudit.snapshot();
    violations.checkEqual(
        "balances plus escrow",
        snapshot.balanceTotal() + snapshot.escrowTotal(),
        snapshot.depositTotal() - snapshot.withdrawalTotal());
    AuditReport report =
        new AuditReport(
            violations.getCount() == 0,
            violations.getCount(),
            violations.getDescriptions(),
            snapshot,
            fullAudit == null ? null : fullAudit.coverage());
    output.printResult(report, formatReport(report, bank.getCurrency()));
    AuditResult.Scope scope = fullAudit == null ? AuditResult.Scope.TOTALS : AuditResult.Scope.FULL;
    AuditResult result =
        AuditResult.of(scope, snapshot, report.violationCount())
            .withViolations(report.violations());
    bank.execute(BankCalls.recordAudit(result));
    if (!report.passed()) {
      throw new IllegalStateException(
          "the audit failed; violations: " + report.violationCount() + ": " + result.summary());
    }
  }

  private FullAudit.Options createOptions() {
    return new FullAudit.Options(
        Objects.requireNonNullElse(
            checkpointDirectory, getConfigFile().resolveSibling("audit-checkpoint")),
        isComplete,
        baseline);
  }

  private static String formatReport(AuditReport report, Currency currency) {
    Snapshot snapshot = report.snapshot();
    AuditReport.Coverage full = report.full();
    TextTable table =
        new TextTable("Snapshot", snapshot.epoch() + ", feed cursor " + snapshot.feedCursor())
            .addRow("Wallets", snapshot.walletCount())
            .addRow("Balances", currency.formatAmount(snapshot.balanceTotal()))
            .addRow("Escrow", currency.formatAmount(snapshot.escrowTotal()))
            .addRow("Deposits", currency.formatAmount(snapshot.depositTotal()))
            .addRow("Withdrawals", currency.formatAmount(snapshot.withdrawalTotal()));
    if (full != null) {
      table
          .addRow("Events replayed", full.eventCount())
          .addRow("Signatures verified", full.signatureCount())
          .addRow("Replicas compared", full.replicaCount())
          .addRow("Balances recomputed", "from " + full.balanceOrigin().getDescription());
      if (full.continuedFrom() != null) {
        table
            .addRow("Continued from", "feed cursor " + full.continuedFrom())
            .addRow("Earlier events compared", full.recheckedEventCount());
      }
    }
    report.violations().forEach(violation -> table.addRow("Violation", violation));
    return table.addRow("Result", report.passed() ? "passed" : "FAILED").toString();
  }
}
