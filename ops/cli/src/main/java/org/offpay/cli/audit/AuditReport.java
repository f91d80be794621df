package org.offpay.cli.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.api.history.Cursor;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.cli.common.TextTable;

/** The result of an audit. {@code violations} holds the first of {@code violationCount}. */
record AuditReport(
    boolean passed,
    long violationCount,
    List<String> violations,
    Snapshot snapshot,
    @Nullable Coverage full) {
  /**
   * What a full audit checked.
   *
   * @param balancesFrom the cursor of the opening balances
   */
  record Coverage(
      long eventCount,
      long signatureCount,
      int replicaCount,
      BalanceOrigin balanceOrigin,
      Cursor balancesFrom) {}

  /** Where the recomputation of balances started. */
  enum BalanceOrigin {
    EMPTY_LEDGER("the empty ledger"),
    BASELINE("the baseline"),
    AUDIT_START(
        "the start of this audit only: older events are past retention, so pass --baseline");

    private final String description;

    BalanceOrigin(String description) {
      this.description = description;
    }
  }

  String formatText(Currency currency) {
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
          .addRow("Balances recomputed", "from " + full.balanceOrigin().description);
    }
    violations.forEach(violation -> table.addRow("Violation", violation));
    return table.addRow("Result", passed ? "passed" : "FAILED").toString();
  }
}
