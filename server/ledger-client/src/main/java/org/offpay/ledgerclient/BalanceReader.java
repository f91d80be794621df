package org.offpay.ledgerclient;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** One balance read: the home shard and the other shards' outboxes, usually in one round. */
record BalanceReader(LedgerClient ledger, WalletId wallet, ReadConsistency consistency) {
  private static final long AVAILABLE_TIMEOUT_MILLIS = 1_000;
  private static final long SHORT_TIMEOUT_MILLIS = 350;

  /**
   * Reads with the assumption of {@code shardCount} shards, and again if the home shard knows more.
   */
  CompletableFuture<WalletBalance> execute(int shardCount) {
    List<Integer> otherShards =
        IntStream.range(0, shardCount).filter(shard -> shard != wallet.shard()).boxed().toList();
    CompletableFuture<WalletState> concurrentState = readHomeShard();
    return Futures.collectResults(otherShards.stream().map(this::readPendingCredits).toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList())
        .thenCompose(
            credits ->
                concurrentState
                    .thenCompose(state -> readAgainIfBehind(state, credits))
                    .thenCompose(
                        state ->
                            state.getShardCount() > shardCount
                                ? execute(state.getShardCount())
                                : CompletableFuture.completedFuture(
                                    mergeAnswers(state, otherShards, credits))));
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

  private CompletableFuture<Optional<PendingCredits>> readPendingCredits(int shard) {
    ReadPendingCredits query = new ReadPendingCredits(wallet);
    if (consistency == ReadConsistency.CONSISTENT) {
      return ledger.callShard(shard, query).thenApply(Optional::of);
    }
    long timeoutMillis =
        consistency == ReadConsistency.AVAILABLE ? AVAILABLE_TIMEOUT_MILLIS : SHORT_TIMEOUT_MILLIS;
    return ledger
        .getShardClient()
        .call(shard, query, timeoutMillis)
        .handle((credits, error) -> Optional.ofNullable(credits));
  }

  private static WalletBalance mergeAnswers(
      WalletState state, List<Integer> otherShards, List<PendingCredits> credits) {
    Set<Integer> unavailableShards = new TreeSet<>(otherShards);
    credits.forEach(answer -> unavailableShards.remove(answer.sourceShard()));
    return new WalletBalance(state, state.computeBalance(credits), List.copyOf(unavailableShards));
  }
}
