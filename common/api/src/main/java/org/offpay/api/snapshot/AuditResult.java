package org.offpay.api.snapshot;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** What an auditor found, with the totals of the audited snapshot. */
public record AuditResult(
    Scope scope,
    @JsonPropertyDescription("0 if the audit passed.") long violationCount,
    long epoch,
    @JsonPropertyDescription("The bank's time at the snapshot.") long timeMillis,
    long walletCount,
    long balanceTotal,
    long escrowTotal,
    long depositTotal,
    long withdrawalTotal) {
  /** What an audit checks. */
  public enum Scope {
    /** That balances plus escrow equal deposits minus withdrawals. */
    TOTALS,
    /** Also every wallet, signature and replica. */
    FULL
  }

  public AuditResult {
    Validation.require("scope", scope);
    Protocol.requireRange("violation_count", violationCount, 0, Long.MAX_VALUE);
  }

  public static AuditResult of(Scope scope, Snapshot snapshot, long violationCount) {
    return new AuditResult(
        scope,
        violationCount,
        snapshot.epoch(),
        snapshot.shards().get(0).timeMillis(),
        snapshot.walletCount(),
        snapshot.balanceTotal(),
        snapshot.escrowTotal(),
        snapshot.depositTotal(),
        snapshot.withdrawalTotal());
  }
}
