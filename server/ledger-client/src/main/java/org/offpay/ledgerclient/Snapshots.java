package org.offpay.ledgerclient;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;

/** Takes and reads consistent snapshots of all shards while settlement continues. */
public final class Snapshots {
  static final long SCAN_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_ATTEMPTS = 5;

  private final LedgerClient ledger;

  Snapshots(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Takes a snapshot that reflects every receipt issued before this call. */
  public CompletableFuture<LedgerSnapshot> takeSnapshot() {
    return takeSnapshot(MAX_ATTEMPTS);
  }

  private CompletableFuture<LedgerSnapshot> takeSnapshot(int attemptCount) {
    CompletableFuture<LedgerSnapshot> attempt =
        readAllShards(
                new ReadShard(),
                ShardState::shardCount,
                ShardClient.DEFAULT_TIMEOUT_MILLIS,
                List.of())
            .thenCompose(this::cutShards);
    // A new leader may lack the cut, and a concurrent snapshot can make a shard skip this epoch.
    return attemptCount == 1
        ? attempt
        : Futures.recoverRefusal(
            attempt, RefusalCode.SNAPSHOT_MISSING, () -> takeSnapshot(attemptCount - 1));
  }

  /**
   * Reads an earlier snapshot, or fails with {@code SNAPSHOT_MISSING} if a shard no longer has it.
   */
  public CompletableFuture<LedgerSnapshot> readSnapshot(long epoch) {
    return readAllShards(
            new ReadSnapshotSummary(epoch),
            summary -> summary.appliedSequences().length,
            SCAN_TIMEOUT_MILLIS,
            List.of())
        .thenApply(
            summaries -> new LedgerSnapshot(epoch, summaries, SnapshotTotals.combine(summaries)));
  }

  /** Loads the credits in transit to {@code shard}, which every page of its rows needs. */
  public CompletableFuture<SnapshotExport> openExport(LedgerSnapshot snapshot, int shard) {
    SnapshotSummary destination = snapshot.shards().get(shard);
    List<CompletableFuture<TransferBatch>> batches = new ArrayList<>();
    for (SnapshotSummary source : snapshot.shards()) {
      for (SnapshotSummary.BatchTotal batch : source.outbox()) {
        if (batch.destinationShard() == shard
            && !destination.hasApplied(source.shard(), batch.sequence())) {
          batches.add(
              ledger.callShard(
                  source.shard(),
                  new ReadSnapshotCredits(snapshot.epoch(), shard, batch.sequence()),
                  SCAN_TIMEOUT_MILLIS));
        }
      }
    }
    return Futures.collectResults(batches)
        .thenApply(inTransit -> new SnapshotExport(ledger, snapshot.epoch(), shard, inTransit));
  }

  private CompletableFuture<LedgerSnapshot> cutShards(List<ShardState> states) {
    long epoch = states.stream().mapToLong(ShardState::snapshotEpoch).max().orElseThrow() + 1;
    return Futures.collectResults(
            states.stream()
                .map(state -> ledger.callShard(state.shard(), new CutSnapshot(epoch)))
                .toList())
        .thenCompose(done -> readSnapshot(epoch));
  }

  /**
   * Reads the founding shards, then further shards until no answer reports a higher shard count.
   */
  private <R> CompletableFuture<List<R>> readAllShards(
      Query<R> query, ToIntFunction<R> reportedShardCount, long timeoutMillis, List<R> answers) {
    int shardCount =
        answers.stream()
            .mapToInt(reportedShardCount)
            .max()
            .orElse(ledger.getTopology().foundingShardCount());
    if (shardCount <= answers.size()) {
      return CompletableFuture.completedFuture(answers);
    }
    return Futures.collectResults(
            IntStream.range(answers.size(), shardCount)
                .mapToObj(shard -> ledger.callShard(shard, query, timeoutMillis))
                .toList())
        .thenApply(further -> Stream.concat(answers.stream(), further.stream()).toList())
        .thenCompose(combined -> readAllShards(query, reportedShardCount, timeoutMillis, combined));
  }
}
