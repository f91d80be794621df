package org.offpay.node.replica;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.offpay.ledger.api.ReportBacklog;

/**
 * Derives the limit of a shard's expiry time from the gateways' reports to this replica. A gateway
 * holds expiry at its latest report, or entirely if it has sent none. That has no timeout, because
 * a dead gateway cannot be told from one that is cut off and holds payments. Thread-safe.
 */
final class GatewayBacklogs {
  /** A gateway counts as silent after this long, which is three of the longest report intervals. */
  static final long SILENCE_MILLIS = 30_000;

  /** A report that is further ahead of the confirmed time is in another time scale. */
  private static final long MAX_REPORT_LEAD_MILLIS = 2_000;

  private final Map<Integer, ReportBacklog> reportsByGatewayId = new HashMap<>();
  private final Map<Integer, Long> awaitedSinceUptimeMillisByGatewayId = new HashMap<>();

  synchronized void recordReport(ReportBacklog report, long confirmedMillis, long uptimeMillis) {
    awaitedSinceUptimeMillisByGatewayId.put(report.gatewayId(), uptimeMillis);
    if (report.oldestReceivedAtMillis() <= confirmedMillis + MAX_REPORT_LEAD_MILLIS) {
      reportsByGatewayId.put(report.gatewayId(), report);
    }
  }

  /**
   * Returns a time before which the gateway received no undecided packet, or 0. A report under an
   * earlier topology may omit the copies of a removed gateway, and one under a later topology shows
   * that this node may not know all gateways.
   */
  private long getOldestMillis(int gatewayId, long gatewaySetHash) {
    ReportBacklog report = reportsByGatewayId.get(gatewayId);
    return report != null
            && (report.gatewaySetHash() == gatewaySetHash || report.gatewaySetHash() == 0)
        ? report.oldestReceivedAtMillis()
        : 0;
  }

  /** Returns the limit for the entry that the leader proposes at {@code uptimeMillis}. */
  synchronized long computeLimitMillis(
      List<Integer> gatewayIds, int nextGatewayId, long uptimeMillis) {
    long gatewaySetHash = ReportBacklog.hashGatewayIds(gatewayIds, nextGatewayId);
    long limitMillis = Long.MAX_VALUE;
    for (int id : gatewayIds) {
      awaitedSinceUptimeMillisByGatewayId.putIfAbsent(id, uptimeMillis);
      limitMillis = Math.min(limitMillis, getOldestMillis(id, gatewaySetHash));
    }
    return limitMillis;
  }

  /** Returns the gateway with the earliest report, or 0 if there is none. */
  synchronized int findLimitingId(List<Integer> gatewayIds, int nextGatewayId) {
    long gatewaySetHash = ReportBacklog.hashGatewayIds(gatewayIds, nextGatewayId);
    return gatewayIds.stream()
        .min(Comparator.comparingLong(id -> getOldestMillis(id, gatewaySetHash)))
        .orElse(0);
  }

  /** Gateways report only to the leader, so a follower calls this. */
  synchronized void resetSilence() {
    awaitedSinceUptimeMillisByGatewayId.clear();
  }

  synchronized List<Integer> listSilentIds(List<Integer> gatewayIds, long uptimeMillis) {
    return gatewayIds.stream()
        .filter(
            id ->
                uptimeMillis - awaitedSinceUptimeMillisByGatewayId.getOrDefault(id, uptimeMillis)
                    >= SILENCE_MILLIS)
        .toList();
  }
}
