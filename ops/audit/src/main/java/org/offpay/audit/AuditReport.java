package org.offpay.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.api.snapshot.Snapshot;

/** The result of an audit. {@code violations} holds the first of {@code violationCount}. */
public record AuditReport(
    boolean passed,
    long violationCount,
    List<String> violations,
    Snapshot snapshot,
    @Nullable Coverage full) {
  /**
   * What a full audit checked.
   *
   * @param balancesFrom the cursor of the opening balances, in the first audit of a series
   * @param continuedFrom the checkpoint after which the counted events start; null if it replayed
   *     all
   * @param recheckedEventCount the events before that which it found unchanged
   */
  public record Coverage(
      long eventCount,
      long signatureCount,
      int replicaCount,
      BalanceOrigin balanceOrigin,
      Cursor balancesFrom,
      @Nullable Cursor continuedFrom,
      long recheckedEventCount) {}

  /** Where the recomputation of balances started. */
  public enum BalanceOrigin {
    EMPTY_LEDGER("the empty ledger"),
    BASELINE("the baseline"),
    AUDIT_START("the start of an audit only: older events are past retention, so pass --baseline");

    private final String description;

    BalanceOrigin(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }
}
