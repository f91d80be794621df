package org.offpay.banking;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.api.snapshot.ReplicaDigests;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.Snapshot.ShardCut;
import org.offpay.api.snapshot.SnapshotPage;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.SnapshotExport;
import org.offpay.ledgerclient.Snapshots;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Takes snapshots, exports their rows and compares their replicas. */
public final class LedgerSnapshots {
  private static final long DIGEST_TIMEOUT_MILLIS = 300_000;
  private static final int MAX_OPEN_EXPORTS = 16;
  private static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofMinutes(1);

  private record ExportKey(long epoch, int shard) {}

  private record OpenExport(SnapshotExport rows, boolean isLastShard) {}

  private final BankContext bank;

  // Opening an export reads every shard's summary, which is too slow to repeat for each page.
  private final AsyncCache<ExportKey, OpenExport> openExports =
      Caffeine.newBuilder()
          .maximumSize(MAX_OPEN_EXPORTS)
          .expireAfterAccess(EXPORT_IDLE_TIMEOUT)
          .buildAsync();

  LedgerSnapshots(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<Snapshot> takeSnapshot() {
    return bank.ledger()
        .getSnapshots()
        .takeSnapshot()
        .thenApply(taken -> describeSnapshot(taken.epoch(), taken.totals(), taken.shards()));
  }

  /** Reads rows of one shard: the shard of {@code fromWallet}. */
  public CompletableFuture<SnapshotPage> readRows(long epoch, WalletId fromWallet, int limit) {
    int shard = fromWallet.shard();
    return openExports
        .get(new ExportKey(epoch, shard), (key, executor) -> openExport(key))
        .thenCompose(
            export ->
                export
                    .rows()
                    .readRows(fromWallet, limit)
                    .thenApplyAsync(
                        rows ->
                            createPage(
                                rows,
                                limit,
                                export.isLastShard() ? null : WalletId.of(shard + 1, 0)),
                        bank.workers()));
  }

  public CompletableFuture<ReplicaDigests> readDigests(long epoch) {
    LedgerClient ledger = bank.ledger();
    return ledger
        .getTopologyWatcher()
        .refresh()
        .thenCombine(
            ledger.getSnapshots().readSnapshot(epoch),
            (topology, snapshot) ->
                topology.value().shards().stream().limit(snapshot.shards().size()))
        .thenCompose(
            shards ->
                Futures.collectResults(
                    shards
                        .flatMap(
                            shard ->
                                shard.replicas().stream()
                                    .map(node -> readDigest(epoch, shard.id(), node)))
                        .toList()))
        .thenApply(ReplicaDigests::new);
  }

  private CompletableFuture<ReplicaDigest> readDigest(long epoch, int shard, int node) {
    return bank.ledger()
        .getShardClient()
        .callReplica(node, shard, new ReadSnapshotDigest(epoch), DIGEST_TIMEOUT_MILLIS)
        .thenApply(result -> new ReplicaDigest(shard, node, result.digest(), null))
        .exceptionally(
            error ->
                new ReplicaDigest(
                    shard, node, null, String.valueOf(Futures.unwrapError(error).getMessage())));
  }

  private CompletableFuture<OpenExport> openExport(ExportKey key) {
    Snapshots snapshots = bank.ledger().getSnapshots();
    return snapshots
        .readSnapshot(key.epoch())
        .thenCompose(
            snapshot -> {
              int lastShard = snapshot.shards().size() - 1;
              Limits.requireRange("the shard of from_wallet", key.shard(), 0, lastShard);
              return snapshots
                  .openExport(snapshot, key.shard())
                  .thenApply(rows -> new OpenExport(rows, key.shard() == lastShard));
            });
  }

  private static SnapshotPage createPage(
      List<ReadSnapshotRows.Row> rows, int limit, @Nullable WalletId nextShardStart) {
    return new SnapshotPage(
        rows.stream()
            .map(
                row ->
                    new SnapshotRow(
                        row.wallet(), row.externalReference(), row.balance(), row.escrow()))
            .toList(),
        rows.size() < limit
            ? nextShardStart
            : new WalletId(rows.get(limit - 1).wallet().value() + 1));
  }

  private static Snapshot describeSnapshot(
      long epoch, SnapshotTotals totals, List<SnapshotSummary> cuts) {
    return new Snapshot(
        epoch,
        totals.isBalanced(),
        totals.walletCount(),
        totals.balanceTotal(),
        totals.escrowTotal(),
        totals.inTransitTotal(),
        totals.depositTotal(),
        totals.withdrawalTotal(),
        new Cursor(cuts.stream().map(SnapshotSummary::feedPosition).toList()),
        cuts.stream()
            .map(
                cut ->
                    new ShardCut(
                        cut.shard(),
                        cut.timeMillis(),
                        cut.walletCount(),
                        cut.balanceTotal(),
                        cut.escrowTotal()))
            .toList());
  }
}
