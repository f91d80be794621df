package org.offpay.ledger.api;

/**
 * Tells a shard's leader how far expiry may advance as far as one gateway is concerned.
 *
 * @param oldestReceivedAtMillis a lower bound, in the shard's time, of when the gateway received or
 *     will receive any undecided packet for this shard
 */
public record ReportBacklog(int gatewayId, long oldestReceivedAtMillis)
    implements ShardRequest<ReportBacklog.Result> {
  /** A time that a majority of the shard's clocks has reached, or 0 if the leader knows none. */
  public record Result(long timeMillis) {}
}
