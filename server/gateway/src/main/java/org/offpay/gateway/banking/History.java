package org.offpay.gateway.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Reads the ledger feed and statements, which merge the archives of all shards under a cursor. */
public final class History {
  private static final int MAX_OLDEST_PAGE_ATTEMPTS = 5;

  private final BankContext bank;

  History(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<EventPage> readFeed(PageRange range) {
    int shardLimit = Math.max(1, range.limit() / bank.ledger().getTopology().getActiveShardCount());
    return bank.mapShards(
            shard ->
                range.cursor() == null
                    ? readOldestPage(shard, shardLimit, MAX_OLDEST_PAGE_ATTEMPTS)
                    : bank.ledger()
                        .callShard(shard, new ReadFeed(range.getStartPosition(shard), shardLimit)))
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

  /** Retention can advance between the two reads, so a truncated page is read again. */
  private CompletableFuture<FeedPage> readOldestPage(int shard, int limit, int attemptCount) {
    CompletableFuture<FeedPage> attempt =
        bank.ledger()
            .callShard(shard, new ReadShard())
            .thenCompose(
                state ->
                    bank.ledger().callShard(shard, new ReadFeed(state.feedStartPosition(), limit)));
    return attemptCount == 1
        ? attempt
        : Futures.recoverRefusal(
            attempt,
            RefusalCode.FEED_TRUNCATED,
            () -> readOldestPage(shard, limit, attemptCount - 1));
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
