package org.offpay.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.offpay.ledger.api.ReportBacklog;

/**
 * Derives the limit of a shard's expiry time from the gateways' reports to this replica. A gateway
 * holds expiry at its latest report, or entirely if it has sent none. The exception is a
 * <em>silent</em> gateway, which reported no backlog and then stopped while the shard was
 * available: it has spooled nothing unless it is cut off, so it holds expiry only briefly.
 * Thread-safe.
 */
final class GatewayBacklogs {
  /** The 30 s in which a delivered payment must settle, with a margin. */
  static final long SILENT_HOLD_MILLIS =
      TimeUnit.SECONDS.toMillis(Long.getLong("offpay.expiry.silentHoldSeconds", 45));

  /** A gateway spools what a shard has not answered for this long. */
  private static final long SPOOL_DELAY_MILLIS = 2_000;

  /** A report that is later than this counts as missed. */
  private static final long MAX_REPORT_DELAY_MILLIS = 4_000;

  /** {@code silentGatewayIds} is in the order of the topology. */
  record Hold(long limitMillis, List<Integer> silentGatewayIds) {}

  private record Report(long oldestMillis, boolean hasBacklog, long receivedUptimeMillis) {}

  private final Map<Integer, Report> reportsByGatewayId = new HashMap<>();
  private long availableSinceUptimeMillis;
  private long lastEntryUptimeMillis = -SPOOL_DELAY_MILLIS;

  synchronized void recordReport(ReportBacklog report, long timeMillis, long uptimeMillis) {
    long oldestMillis = report.oldestReceivedAtMillis();
    reportsByGatewayId.put(
        report.gatewayId(),
        new Report(oldestMillis, oldestMillis < timeMillis - SPOOL_DELAY_MILLIS, uptimeMillis));
  }

  /**
   * Returns the hold for the entry that the leader proposes now.
   *
   * @param recordedSilentIds the silent gateways in the applied state
   * @param appliedTimeMillis the time of the last applied entry, which is old after an outage
   */
  synchronized Hold computeHold(
      List<Integer> gatewayIds,
      List<Integer> recordedSilentIds,
      long appliedTimeMillis,
      long timeMillis,
      long uptimeMillis) {
    if (Math.max(uptimeMillis - lastEntryUptimeMillis, timeMillis - appliedTimeMillis)
        >= SPOOL_DELAY_MILLIS) {
      availableSinceUptimeMillis = uptimeMillis;
    }
    if (uptimeMillis - lastEntryUptimeMillis >= SPOOL_DELAY_MILLIS) {
      // Another leader may have recorded a gateway as silent since its report to this replica.
      reportsByGatewayId
          .entrySet()
          .removeIf(
              entry ->
                  recordedSilentIds.contains(entry.getKey())
                      && entry.getValue().receivedUptimeMillis() <= lastEntryUptimeMillis);
    }
    lastEntryUptimeMillis = uptimeMillis;

    long timeoutMillis =
        ReportBacklog.getIdleIntervalMillis(gatewayIds.size()) + MAX_REPORT_DELAY_MILLIS;
    List<Integer> silentIds =
        gatewayIds.stream()
            .filter(id -> isSilent(id, recordedSilentIds, uptimeMillis - timeoutMillis))
            .toList();
    // A silent gateway may have returned during an outage, and needs time to report to this leader.
    long silentLimitMillis =
        uptimeMillis - availableSinceUptimeMillis < SILENT_HOLD_MILLIS
            ? 0
            : timeMillis - SILENT_HOLD_MILLIS;
    long limitMillis = Long.MAX_VALUE;
    for (int id : gatewayIds) {
      Report report = reportsByGatewayId.get(id);
      long reportedMillis = report == null ? 0 : report.oldestMillis();
      limitMillis =
          Math.min(
              limitMillis,
              silentIds.contains(id)
                  ? Math.max(reportedMillis, silentLimitMillis)
                  : reportedMillis);
    }
    return new Hold(limitMillis, silentIds);
  }

  private boolean isSilent(int id, List<Integer> recordedSilentIds, long overdueUptimeMillis) {
    Report report = reportsByGatewayId.get(id);
    if (report == null) {
      return recordedSilentIds.contains(id);
    }
    return !report.hasBacklog()
        && report.receivedUptimeMillis() < overdueUptimeMillis
        && (report.receivedUptimeMillis() >= availableSinceUptimeMillis
            || recordedSilentIds.contains(id));
  }
}
