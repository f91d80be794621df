package org.offpay.bench.setup;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.ReadLog;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledgerclient.LedgerSnapshot;
import org.offpay.ledgerclient.SnapshotExport;
import org.offpay.ledgerclient.Snapshots;
import org.offpay.protocol.WalletId;

/**
 * Finds a generator's wallets in the export of a snapshot. Ids are hashes, so it reads every row.
 * It reads them from the nodes, many shards at once, because the few bank gateways would take
 * minutes to convert a country's rows for each generator.
 */
final class SnapshotReader {
  /** The gateway of a read that went through none. */
  private static final int NO_GATEWAY = -1;

  private static final int ROWS_PER_PAGE = 10_000;

  private final long[] walletIds;
  private final Long2IntOpenHashMap walletsById;
  private final ReadLog log;
  private final long startMicros;
  private final long endMicros;

  /** The snapshot was taken between {@code startMicros} and {@code endMicros}. */
  SnapshotReader(long[] walletIds, ReadLog log, long startMicros, long endMicros) {
    this.walletIds = walletIds;
    this.log = log;
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    walletsById =
        new Long2IntOpenHashMap(walletIds, IntStream.range(0, walletIds.length).toArray());
    walletsById.defaultReturnValue(-1);
  }

  void readWallets(Snapshots snapshots, long epoch) throws InterruptedException {
    LedgerSnapshot snapshot = snapshots.readSnapshot(epoch).join();
    boolean[] isFound = new boolean[walletIds.length];
    int shardCount = snapshot.shards().size();
    // The generators start at different shards, so that they load all nodes.
    int firstShard = ThreadLocalRandom.current().nextInt(shardCount);
    ClosedLoop.runTasks(
        shardCount,
        2 * Runtime.getRuntime().availableProcessors(),
        index -> {
          int shard = (firstShard + index) % shardCount;
          return snapshots
              .openExport(snapshot, shard)
              .thenCompose(export -> readRows(export, WalletId.of(shard, 0), isFound));
        });
    for (int wallet = 0; wallet < walletIds.length; wallet++) {
      if (!isFound[wallet]) {
        throw new BenchmarkException(
            "snapshot " + epoch + " lacks wallet " + new WalletId(walletIds[wallet]));
      }
    }
  }

  private CompletableFuture<Void> readRows(
      SnapshotExport export, WalletId fromWallet, boolean[] isFound) {
    return export
        .readRows(fromWallet, ROWS_PER_PAGE)
        .thenComposeAsync(
            rows -> {
              for (ReadSnapshotRows.Row row : rows) {
                int wallet = walletsById.get(row.wallet().value());
                if (wallet >= 0) {
                  isFound[wallet] = true;
                  log.recordRead(
                      wallet,
                      new BalanceRead(
                          wallet, NO_GATEWAY, startMicros, endMicros, row.balance(), row.escrow()));
                }
              }
              return rows.size() < ROWS_PER_PAGE
                  ? CompletableFuture.completedFuture(null)
                  : readRows(
                      export,
                      new WalletId(rows.get(rows.size() - 1).wallet().value() + 1),
                      isFound);
            });
  }
}
