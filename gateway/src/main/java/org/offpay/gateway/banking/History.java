package org.offpay.gateway.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.protocol.WalletId;

/** Reads the ledger feed and statements, which merge the archives of all shards under a cursor. */
public final class History {
  private final BankContext bank;

  History(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<EventPage> readFeed(PageRange range) {
    int shardLimit = Math.max(1, range.limit() / bank.ledger().getTopology().getActiveShardCount());
    return bank.mapShards(
            shard ->
                findFeedStart(range, shard)
                    .thenCompose(
                        position ->
                            bank.ledger().callShard(shard, new ReadFeed(position, shardLimit))))
        .thenApplyAsync(
            pages -> new PageMerge(range, pages).mergeEvents(/* orderAcrossPages= */ false),
            bank.workers());
  }

  public CompletableFuture<StatementPage> readStatement(WalletId wallet, PageRange range) {
    return bank.mapShards(
            shard ->
                bank.ledger()
                    .callShard(
                        shard,
                        new ReadStatement(wallet, range.getStartPosition(shard), range.limit())))
        .thenApplyAsync(pages -> createStatement(wallet, range, pages), bank.workers());
  }

  private CompletableFuture<Long> findFeedStart(PageRange range, int shard) {
    return range.cursor() == null
        ? bank.ledger().callShard(shard, new ReadShard()).thenApply(ShardState::feedStartPosition)
        : completedFuture(range.getStartPosition(shard));
  }

  private static StatementPage createStatement(
      WalletId wallet, PageRange range, List<FeedPage> pages) {
    EventPage merged = new PageMerge(range, pages).mergeEvents(/* orderAcrossPages= */ true);
    boolean isTruncated =
        IntStream.range(0, pages.size())
            .anyMatch(shard -> range.getStartPosition(shard) < pages.get(shard).startPosition());
    return new StatementPage(
        merged.events().stream().map(event -> StatementEntry.of(wallet, event)).toList(),
        merged.nextCursor(),
        merged.hasMore(),
        isTruncated);
  }
}
