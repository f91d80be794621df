package org.offpay.ledger.api;

import java.util.List;

/**
 * Tells a shard's leader how far expiry may advance as far as one gateway is concerned.
 *
 * @param oldestReceivedAtMillis a lower bound, in the shard's confirmed time, of when the gateway
 *     received or will receive any undecided packet for this shard
 * @param gatewaySetHash of the gateways that the sender knew, or 0 from releases before 0.7.0
 */
public record ReportBacklog(int gatewayId, long oldestReceivedAtMillis, long gatewaySetHash)
    implements ShardRequest<ReportBacklog.Result> {
  private static final int MAX_IDLE_REPORTS_PER_SECOND = 12;
  private static final int MAX_IDLE_INTERVAL_SECONDS = 10;

  /**
   * Returns a value that is never 0, and changes whenever a gateway is added or removed. {@code
   * nextGatewayId} keeps a removal from restoring the value from before the addition.
   */
  public static long hashGatewayIds(List<Integer> gatewayIds, int nextGatewayId) {
    return (gatewayIds.size() + 1L) << 48
        | (long) nextGatewayId << Integer.SIZE
        | Integer.toUnsignedLong(gatewayIds.hashCode());
  }

  /**
   * Returns the interval between the reports of a gateway without a backlog. It grows with the
   * cluster, so that a leader's rate of reports does not.
   */
  public static long getIdleIntervalMillis(int gatewayCount) {
    return 1_000L
        * Math.min(MAX_IDLE_INTERVAL_SECONDS, 1 + (gatewayCount - 1) / MAX_IDLE_REPORTS_PER_SECOND);
  }

  /** The shard's confirmed time, or a lower bound of it. */
  public record Result(long timeMillis) {}
}
