package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;

/**
 * Raises the shard count that a shard reports to balance readers. Every shard must have applied it
 * before a new shard takes wallets, so that no reader overlooks the new shard's outbox.
 */
public record SetShardCount(int shardCount) implements Command<Done> {
  public SetShardCount {
    Limits.requireRange("shard_count", shardCount, 1, Limits.MAX_SHARD_COUNT);
  }
}
