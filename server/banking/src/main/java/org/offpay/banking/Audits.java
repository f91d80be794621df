package org.offpay.banking;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.offpay.api.ApiJson;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.LatestAudits;
import org.offpay.cluster.config.DocumentType;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;

/** The latest audit results. They are a cluster document, so that no restart clears an alert. */
public final class Audits {
  public static final DocumentType<LatestAudits> DOCUMENT_TYPE =
      DocumentType.ofJson("audits", LatestAudits.class);

  /** An auditor may date a result by its own clock. */
  private static final long MAX_CLOCK_LEAD_MILLIS = 60_000;

  private final LedgerClient ledger;
  private final DocumentWatcher<LatestAudits> document;

  Audits(LedgerClient ledger) {
    this.ledger = ledger;
    document = ledger.getDocuments().watchDocument(DOCUMENT_TYPE, LatestAudits.NONE);
  }

  public CompletableFuture<LatestAudits> recordAudit(AuditResult result) {
    return ledger
        .callShard(0, new ReadShard())
        .thenCompose(shard -> recordAudit(result, shard.timeMillis()));
  }

  /** A stored result that is dated after {@code bankMillis} must not hide those that follow it. */
  private CompletableFuture<LatestAudits> recordAudit(AuditResult result, long bankMillis) {
    Limits.requireRange("time_millis", result.timeMillis(), 0, bankMillis + MAX_CLOCK_LEAD_MILLIS);
    return document
        .update(latest -> latest.withResult(result, bankMillis))
        .thenApply(DocumentWatcher.Versioned::value);
  }

  public void registerGauges(MeterRegistry registry) {
    for (AuditResult.Scope scope : AuditResult.Scope.values()) {
      Gauge.builder("offpay.audit.violations", () -> readField(scope, AuditResult::violationCount))
          .description("Violations that the last audit found")
          .tag("scope", ApiJson.formatEnum(scope))
          .register(registry);
      Gauge.builder(
              "offpay.audit.timestamp.seconds",
              () -> TimeUnit.MILLISECONDS.toSeconds(readField(scope, AuditResult::timeMillis)))
          .description("Time of the last audit's snapshot; 0 if there is none")
          .tag("scope", ApiJson.formatEnum(scope))
          .register(registry);
    }
  }

  private long readField(AuditResult.Scope scope, ToLongFunction<AuditResult> field) {
    return document.getValue().audits().stream()
        .filter(audit -> audit.scope() == scope)
        .mapToLong(field)
        .findFirst()
        .orElse(0);
  }
}
