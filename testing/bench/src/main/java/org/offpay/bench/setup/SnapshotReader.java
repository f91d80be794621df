package org.offpay.bench.setup;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.ReadLog;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.ledgerclient.LedgerSnapshot;
import org.offpay.ledgerclient.SnapshotExport;
import org.offpay.ledgerclient.Snapshots;
import org.offpay.protocol.WalletId;

/**
 * Reads a generator's wallets in a snapshot. It asks the nodes, many shards at once, because the
 * bank API could only export a country's rows to each generator.
 */
final class SnapshotReader {
  /** The gateway of a read that went through none. */
  private static final int NO_GATEWAY = -1;

  private static final int WALLETS_PER_PAGE = 5_000;

  private final long[] walletIds;
  private final Long2IntOpenHashMap walletsById;
  private final AtomicInteger readCount = new AtomicInteger();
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
  }

  void readWallets(Snapshots snapshots, long epoch) throws InterruptedException {
    LedgerSnapshot snapshot = snapshots.readSnapshot(epoch).join();
    long[] sortedIds = LongStream.of(walletIds).sorted().toArray();
    int shardCount = snapshot.shards().size();
    // The generators start at different shards, so that they load all nodes.
    int firstShard = ThreadLocalRandom.current().nextInt(shardCount);
    ClosedLoop.runTasks(
        shardCount,
        2 * Runtime.getRuntime().availableProcessors(),
        index -> {
          int shard = (firstShard + index) % shardCount;
          long[] shardIds =
              LongStream.of(sortedIds).filter(id -> new WalletId(id).shard() == shard).toArray();
          return snapshots
              .openExport(snapshot, shard)
              .thenCompose(export -> readPages(export, shardIds, 0));
        });
    if (readCount.get() != walletIds.length) {
      throw new BenchmarkException(
          "snapshot %d has %d of %d wallets".formatted(epoch, readCount.get(), walletIds.length));
    }
  }

  private CompletableFuture<Void> readPages(SnapshotExport export, long[] ids, int start) {
    if (start >= ids.length) {
      return CompletableFuture.completedFuture(null);
    }
    long[] page = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + WALLETS_PER_PAGE));
    return export
        .readFunds(page)
        .thenComposeAsync(
            funds -> {
              for (int index = 0; index < page.length; index++) {
                int wallet = walletsById.get(page[index]);
                log.recordRead(
                    wallet,
                    new BalanceRead(
                        wallet,
                        NO_GATEWAY,
                        startMicros,
                        endMicros,
                        funds.balances()[index],
                        funds.escrows()[index]));
              }
              readCount.addAndGet(page.length);
              return readPages(export, ids, start + page.length);
            });
  }
}
