package org.offpay.api.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
    long withdrawalTotal,
    // Absent rather than null, because gateways of 0.5.0 refuse a document with unknown fields.
    @JsonInclude(JsonInclude.Include.NON_NULL)
        @JsonPropertyDescription("The first violations, in at most 1,000 characters.")
        @Nullable String summary) {
  private static final int MAX_SUMMARY_LENGTH = 1000;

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
    if (summary != null) {
      Protocol.requireRange("the length of summary", summary.length(), 0, MAX_SUMMARY_LENGTH);
    }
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
        snapshot.withdrawalTotal(),
        null);
  }

  /** Returns a copy whose summary has as many of {@code violations} as fit. */
  public AuditResult withViolations(List<String> violations) {
    String text = String.join("; ", violations);
    if (text.length() > MAX_SUMMARY_LENGTH) {
      text = text.substring(0, MAX_SUMMARY_LENGTH - 1) + "…";
    }
    return new AuditResult(
        scope,
        violationCount,
        epoch,
        timeMillis,
        walletCount,
        balanceTotal,
        escrowTotal,
        depositTotal,
        withdrawalTotal,
        text.isEmpty() ? null : text);
  }
}
