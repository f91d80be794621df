package org.offpay.ledger.api;

/**
 * The periodic report of a gateway of a release before 0.8.0. A leader ignores its content, but
 * answers it during a rolling upgrade, because that gateway counts the shard as unreachable
 * otherwise.
 */
public record ReportBacklog(int gatewayId, long oldestReceivedAtMillis, long gatewaySetHash)
    implements ShardRequest<ReportBacklog.Result> {

  /** The shard's confirmed time, or a lower bound of it. */
  public record Result(long timeMillis) {}
}
