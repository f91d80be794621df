package org.offpay.ledgerclient.shard;

/**
 * Payments were never sent, because their shard answers at a lower rate than they arrive. The shard
 * is available, and a retry without backoff only adds to its load.
 */
public final class ShardSaturatedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ShardSaturatedException(int shard) {
    super(
        "shard " + shard + " is saturated: it cannot answer within the timeout",
        null,
        false,
        false);
  }
}
