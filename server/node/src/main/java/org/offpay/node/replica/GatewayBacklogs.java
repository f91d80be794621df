package org.offpay.node.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.command.AdvanceExpiry;

/**
 * The latest backlog report of each gateway to this replica. A new leader has none, and holds the
 * replicated expiry time until every gateway in the topology has reported. Thread-safe.
 */
final class GatewayBacklogs {
  private static final long MAX_HOLD_MILLIS =
      TimeUnit.SECONDS.toMillis(Long.getLong("offpay.expiry.maxHoldSeconds", 3_600));

  private final Map<Integer, Long> oldestMillisByGatewayId = new ConcurrentHashMap<>();

  void recordReport(ReportBacklog report) {
    oldestMillisByGatewayId.put(report.gatewayId(), report.oldestReceivedAtMillis());
  }

  AdvanceExpiry createCommand(Topology topology) {
    long limitMillis =
        topology.gateways().stream()
            .mapToLong(gateway -> oldestMillisByGatewayId.getOrDefault(gateway.id(), 0L))
            .min()
            .orElse(Long.MAX_VALUE);
    return new AdvanceExpiry(limitMillis, MAX_HOLD_MILLIS);
  }
}
