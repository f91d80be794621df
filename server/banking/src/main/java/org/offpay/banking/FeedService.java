package org.offpay.banking;

import java.util.concurrent.CompletableFuture;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.transport.Futures;

/** Reads the ledger feed, which merges the archives of all shards under a cursor. */
public final class FeedService {
  private static final int MAX_OLDEST_PAGE_ATTEMPTS = 5;

  private final BankContext bank;

  FeedService(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<EventPage> readFeed(PageRange range) {
    Cursor until = range.until();
    if (until == null) {
      return readPage(range);
    }
    // The shards see only the start of the range.
    return FeedExtents.readExtents(bank)
        .thenAccept(extents -> extents.requireNotLost(until))
        .thenCompose(checked -> readPage(range));
  }

  private CompletableFuture<EventPage> readPage(PageRange range) {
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
}
