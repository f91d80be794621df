package org.offpay.api.snapshot;

import java.util.ArrayList;
import java.util.List;

/** The last recorded audit of each scope, newest first. */
public record LatestAudits(List<AuditResult> audits) {
  public static final LatestAudits NONE = new LatestAudits(List.of());

  /**
   * Replaces only the audit of the same scope, so that balanced totals do not hide a failed full
   * audit. One that is dated after {@code nowMillis} is always replaced.
   */
  public LatestAudits withResult(AuditResult result, long nowMillis) {
    if (audits.stream()
        .anyMatch(
            audit ->
                audit.scope() == result.scope()
                    && audit.timeMillis() > result.timeMillis()
                    && audit.timeMillis() <= nowMillis)) {
      // A delayed attempt must not clear the alert of a later audit.
      return this;
    }
    List<AuditResult> updated = new ArrayList<>(audits);
    updated.removeIf(audit -> audit.scope() == result.scope());
    updated.add(0, result);
    return new LatestAudits(updated);
  }
}
