package org.offpay.ledger.api.query;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Asks a wallet's home shard which shards have credited it since its statement had {@code
 * heldVersion}. The replica also starts to note that for the version that it answers.
 *
 * @param heldVersion an earlier {@link ReadSyncState.Result#transferTotal}, or -1
 */
public record ReadStatementSources(WalletId wallet, long heldVersion)
    implements Query<ReadStatementSources.Result> {
  public ReadStatementSources {
    Limits.requirePresent("wallet", wallet);
  }

  /**
   * The statement's current version.
   *
   * @param sourceShards at least those shards; null if the replica does not know them
   */
  public record Result(long version, @Nullable List<Integer> sourceShards, int shardCount) {}
}
