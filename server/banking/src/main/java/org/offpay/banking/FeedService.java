package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.day.TotalsPage;
import org.offpay.api.day.WalletTotals;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedSettings;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementQuery;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.ListAccountEvents;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ReadWalletReferences;
import org.offpay.ledger.api.query.SumStatement;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Reads the ledger feed, which merges the archives of all shards under a cursor. */
public final class FeedService {
  private static final int MAX_OLDEST_PAGE_ATTEMPTS = 5;
  private static final int MAX_SUMMED_EVENT_COUNT = 30_000;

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

  /** Sums the next page by wallet, which spares the caller the events' JSON. */
  public CompletableFuture<TotalsPage> sumFeed(
      @Nullable Cursor cursor, @Nullable Cursor until, @Nullable WalletId feeWallet) {
    return readFeed(new PageRange(cursor, until, MAX_SUMMED_EVENT_COUNT))
        .thenApplyAsync(page -> sumPage(page, feeWallet), bank.workers());
  }

  /** As {@link #sumFeed}, for one wallet. A page covers far more, because the shards sum sales. */
  public CompletableFuture<TotalsPage> sumWallet(
      WalletId wallet, StatementQuery query, @Nullable WalletId feeWallet) {
    PageRange range = new PageRange(query.cursor(), query.until(), query.limit());
    return bank.ledger()
        .callHomeShard(wallet, new ReadWallet(wallet))
        .thenCompose(
            registered ->
                bank.mapShards(
                    shard ->
                        bank.ledger()
                            .callShard(
                                shard,
                                new SumStatement(
                                    wallet,
                                    range.getStartPosition(shard),
                                    range.getEndPosition(shard),
                                    Objects.requireNonNullElse(query.fromMillis(), 0L),
                                    Objects.requireNonNullElse(query.toMillis(), Long.MAX_VALUE)))))
        .thenApplyAsync(sums -> combineSums(wallet, range, sums, feeWallet), bank.workers());
  }

  private static TotalsPage combineSums(
      WalletId wallet,
      PageRange range,
      List<SumStatement.Result> sums,
      @Nullable WalletId feeWallet) {
    PageRange.checkCursor(
        range.cursor(), sums.stream().map(sum -> sum.otherRecords().endPosition()).toList());
    WalletTotals totals = WalletTotals.createEmpty(wallet);
    long eventCount = 0;
    for (int shard = 0; shard < sums.size(); shard++) {
      SumStatement.Result sum = sums.get(shard);
      totals =
          totals.plus(
              new WalletTotals(wallet, sum.saleCount(), sum.gross(), 0, 0, 0, 0, sum.gross()));
      for (FeedRecord record : sum.otherRecords().records()) {
        totals =
            totals.plus(sumEvent(wallet, EventConversion.convertRecord(shard, record), feeWallet));
      }
      eventCount += sum.saleCount() + sum.otherRecords().records().size();
    }
    return new TotalsPage(
        List.of(totals),
        eventCount,
        new Cursor(sums.stream().map(sum -> sum.otherRecords().nextPosition()).toList()),
        sums.stream().anyMatch(SumStatement.Result::hasMore));
  }

  private static WalletTotals sumEvent(
      WalletId wallet, LedgerEvent event, @Nullable WalletId feeWallet) {
    StatementEntry.Annotations bankView =
        new StatementEntry.Annotations(null, null, null, null, /* isForBank= */ true);
    return WalletTotals.ofEntry(wallet, StatementEntry.of(wallet, event, bankView), feeWallet);
  }

  /** Makes one call to each shard that has a wallet of {@code page}. */
  public CompletableFuture<EventPage> addReferences(EventPage page) {
    Map<WalletId, String> references = Collections.synchronizedMap(new HashMap<>());
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    page.events().stream()
        .flatMap(event -> Stream.of(event.wallet(), event.recipient(), event.unpaidPayee()))
        .filter(Objects::nonNull)
        .distinct()
        .collect(Collectors.groupingBy(WalletId::shard))
        .forEach((shard, wallets) -> reads.add(readReferences(shard, wallets, references)));
    return Futures.collectResults(reads)
        .thenApplyAsync(
            unused ->
                new EventPage(
                    page.events().stream().map(event -> event.withReferences(references)).toList(),
                    page.nextCursor(),
                    page.hasMore(),
                    page.oldestCursor()),
            bank.workers());
  }

  /** Reads only the wallet's home shard, so the cursors have no position on the others. */
  public CompletableFuture<EventPage> listAccountEvents(WalletId wallet, PageRange range) {
    int shard = wallet.shard();
    LongFunction<Cursor> toCursor =
        position ->
            new Cursor(
                LongStream.rangeClosed(0, shard)
                    .map(index -> index == shard ? position : 0)
                    .boxed()
                    .toList());
    return bank.ledger()
        .callHomeShard(wallet, new ReadWallet(wallet))
        .thenCompose(
            registered ->
                bank.ledger()
                    .callShard(
                        shard,
                        new ListAccountEvents(
                            wallet, range.getStartPosition(shard), range.limit())))
        .thenApplyAsync(
            page ->
                new EventPage(
                    page.records().stream()
                        .map(record -> EventConversion.convertRecord(shard, record))
                        .toList(),
                    toCursor.apply(page.nextPosition()),
                    page.nextPosition() < page.endPosition(),
                    toCursor.apply(page.startPosition())),
            bank.workers());
  }

  public CompletableFuture<FeedSettings> readSettings() {
    return bank.callAllShards(new CheckAccountEvents())
        .thenApply(answers -> new FeedSettings(!answers.contains(false)));
  }

  /** Shard 0 is first, because a shard that is being added copies its setting. */
  public CompletableFuture<FeedSettings> updateSettings(FeedSettings settings) {
    SetAccountEvents command = new SetAccountEvents(settings.accountEvents());
    return bank.ledger()
        .callShard(0, command)
        .thenCompose(done -> bank.callAllShards(command))
        .thenApply(done -> settings);
  }

  private static TotalsPage sumPage(EventPage page, @Nullable WalletId feeWallet) {
    Map<WalletId, WalletTotals> totals = new LinkedHashMap<>();
    for (LedgerEvent event : page.events()) {
      Stream.of(event.wallet(), event.recipient())
          .filter(wallet -> wallet != null && event.computeBalanceChange(wallet) != 0)
          .distinct()
          .forEach(
              wallet ->
                  totals.merge(wallet, sumEvent(wallet, event, feeWallet), WalletTotals::plus));
    }
    return new TotalsPage(
        List.copyOf(totals.values()), page.events().size(), page.nextCursor(), page.hasMore());
  }

  /** A rejected claim can name a payee on a shard that does not exist. */
  private CompletableFuture<Void> readReferences(
      int shard, List<WalletId> wallets, Map<WalletId, String> target) {
    ReadWalletReferences query =
        new ReadWalletReferences(wallets.stream().mapToLong(WalletId::value).toArray());
    return bank.ledger()
        .checkShardExists(shard)
        .thenCompose(
            exists ->
                exists ? bank.ledger().callShard(shard, query) : completedFuture(new String[0]))
        .thenAcceptAsync(
            references -> {
              for (int index = 0; index < references.length; index++) {
                if (!references[index].isEmpty()) {
                  target.put(wallets.get(index), references[index]);
                }
              }
            },
            bank.workers());
  }

  private CompletableFuture<EventPage> readPage(PageRange range) {
    // A shard at the end of its range is read only for its bounds.
    IntPredicate isFinished =
        shard ->
            range.cursor() != null && range.getStartPosition(shard) >= range.getEndPosition(shard);
    int openShardCount =
        (int)
            IntStream.range(0, bank.ledger().getTopology().getActiveShardCount())
                .filter(isFinished.negate())
                .count();
    int shardLimit =
        Math.min(Limits.MAX_PAGE_SIZE, Math.max(1, range.limit() / Math.max(1, openShardCount)));
    return bank.mapShards(
            shard ->
                range.cursor() == null
                    ? readOldestPage(shard, shardLimit, MAX_OLDEST_PAGE_ATTEMPTS)
                    : bank.ledger()
                        .callShard(
                            shard,
                            new ReadFeed(
                                range.getStartPosition(shard),
                                isFinished.test(shard) ? 1 : shardLimit)))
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
