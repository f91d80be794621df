package org.offpay.ledgerclient;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;

/** One balance read: the home shard and the other shards' outboxes, usually in one round. */
record BalanceReader(
    LedgerClient ledger, TransitReader transit, WalletId wallet, ReadConsistency consistency) {
  /**
   * Reads with the assumption of {@code shardCount} shards, and again if the home shard knows more.
   */
  CompletableFuture<WalletBalance> execute(int shardCount) {
    CompletableFuture<WalletState> concurrentState = readHomeShard();
    return transit
        .readCredits(wallet, shardCount, consistency)
        .thenCompose(
            credits ->
                concurrentState
                    .thenCompose(state -> readAgainIfBehind(state, credits))
                    .thenCompose(
                        state ->
                            state.getShardCount() > shardCount
                                ? execute(state.getShardCount())
                                : CompletableFuture.completedFuture(
                                    mergeAnswers(state, shardCount, credits))));
  }

  /** A batch that has left an outbox is on the home shard by any later read. */
  private CompletableFuture<WalletState> readAgainIfBehind(
      WalletState state, List<PendingCredits> credits) {
    return state.includesAcknowledged(credits)
        ? CompletableFuture.completedFuture(state)
        : readHomeShard();
  }

  private CompletableFuture<WalletState> readHomeShard() {
    return ledger.callShard(wallet.shard(), new ReadWallet(wallet));
  }

  private WalletBalance mergeAnswers(
      WalletState state, int shardCount, List<PendingCredits> credits) {
    BitSet unavailableShards = new BitSet(shardCount);
    unavailableShards.set(0, shardCount);
    unavailableShards.clear(wallet.shard());
    credits.forEach(answer -> unavailableShards.clear(answer.sourceShard()));
    return new WalletBalance(
        state, state.computeBalance(credits), unavailableShards.stream().boxed().toList());
  }
}
