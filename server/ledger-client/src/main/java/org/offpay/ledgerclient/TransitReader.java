package org.offpay.ledgerclient;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/**
 * Reads wallets' credits in transit. All reads of one dispatch share one call to each shard, which
 * is sent after each of them has started. Thread-safe.
 */
final class TransitReader {
  private static final long AVAILABLE_TIMEOUT_MILLIS = 1_000;
  private static final long SHORT_TIMEOUT_MILLIS = 350;

  /** What the reads of one batch have in common. */
  private record Scope(int shardCount, ReadConsistency consistency) {}

  private static final class Batch {
    final long[] wallets = new long[ListPendingCredits.MAX_WALLET_COUNT];

    /** Is empty for a shard that did not answer, unless the reads are consistent. */
    final CompletableFuture<List<Optional<ListPendingCredits.Result>>> results =
        new CompletableFuture<>();

    int walletCount;
  }

  private final LedgerClient ledger;

  // Guarded by this.
  private final Map<Scope, Batch> openBatches = new HashMap<>();

  TransitReader(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /**
   * Returns the answers of the first {@code shardCount} shards but the wallet's own. Unless {@code
   * consistency} is {@code CONSISTENT}, those that fail are omitted.
   */
  CompletableFuture<List<PendingCredits>> readCredits(
      WalletId wallet, int shardCount, ReadConsistency consistency) {
    if (shardCount == 1 && wallet.shard() == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    Scope scope = new Scope(shardCount, consistency);
    Batch batch;
    int walletIndex;
    synchronized (this) {
      batch = openBatches.computeIfAbsent(scope, unused -> new Batch());
      walletIndex = batch.walletCount++;
      batch.wallets[walletIndex] = wallet.value();
      if (batch.walletCount == batch.wallets.length) {
        openBatches.remove(scope);
      }
    }
    if (walletIndex == 0) {
      ledger.getShardClient().runBeforeDispatch(() -> sendBatch(scope, batch));
    }
    return batch.results.thenApply(results -> selectCredits(results, walletIndex, wallet));
  }

  private void sendBatch(Scope scope, Batch batch) {
    synchronized (this) {
      openBatches.remove(scope, batch);
    }
    ListPendingCredits query =
        new ListPendingCredits(Arrays.copyOf(batch.wallets, batch.walletCount));
    Futures.collectResults(
            IntStream.range(0, scope.shardCount())
                .mapToObj(shard -> callShard(shard, query, scope.consistency()))
                .toList())
        .whenComplete(
            (results, error) -> {
              if (error == null) {
                batch.results.complete(results);
              } else {
                batch.results.completeExceptionally(error);
              }
            });
  }

  private CompletableFuture<Optional<ListPendingCredits.Result>> callShard(
      int shard, ListPendingCredits query, ReadConsistency consistency) {
    if (consistency == ReadConsistency.CONSISTENT) {
      return ledger.callShard(shard, query).thenApply(Optional::of);
    }
    ShardClient shards = ledger.getShardClient();
    long timeoutMillis =
        consistency == ReadConsistency.AVAILABLE ? AVAILABLE_TIMEOUT_MILLIS : SHORT_TIMEOUT_MILLIS;
    return shards
        .call(shard, query, timeoutMillis)
        .handle((result, error) -> Optional.ofNullable(result));
  }

  private static List<PendingCredits> selectCredits(
      List<Optional<ListPendingCredits.Result>> results, int walletIndex, WalletId wallet) {
    List<PendingCredits> credits = new ArrayList<>(results.size());
    for (Optional<ListPendingCredits.Result> result : results) {
      if (result.isPresent() && result.get().sourceShard() != wallet.shard()) {
        credits.add(result.get().getCredits(walletIndex, wallet));
      }
    }
    return credits;
  }
}
