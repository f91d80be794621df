package org.offpay.ledger.api;

/**
 * Asks a shard's leader to transfer every credit that it holds for {@code destinationShard} now. It
 * completes once the destination has committed them.
 */
public record FlushOutbox(int destinationShard) implements ShardRequest<Done> {
  public FlushOutbox {
    Limits.requireShard("destination_shard", destinationShard);
  }
}
