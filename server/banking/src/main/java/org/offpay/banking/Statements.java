package org.offpay.banking;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Reads statements, which merge one wallet's records from the archives of all shards. */
public final class Statements {
  private static final int MAX_WALLET_PAGE_SIZE = 1_000;

  /** Covers the chance variation of a small share. */
  private static final int MIN_SHARE = 16;

  private final BankContext bank;
  private final WalletService wallets;

  Statements(BankContext bank, WalletService wallets) {
    this.bank = bank;
    this.wallets = wallets;
  }

  /** Reads a page for the bank, which sees every name. */
  public CompletableFuture<StatementPage> readStatement(WalletId wallet, StatementQuery query) {
    return wallets
        .readState(wallet)
        .thenCompose(
            state ->
                readPage(
                    wallet,
                    state,
                    query,
                    new StatementView(wallet, state.profile(), query, /* isForBank= */ true)));
  }

  /** Reads a page for a phone. An added device gets only its own entries. */
  public CompletableFuture<StatementPage> readOwnStatement(
      AuthenticatedWallet caller, StatementQuery requested) {
    DeviceId device =
        caller.device() == null ? requested.device() : DeviceId.of(caller.request().claims().key());
    if (requested.device() != null && !requested.device().equals(device)) {
      caller.requirePrimaryKey("read another device's statement");
    }
    StatementQuery query =
        requested.withDevice(device).withLimit(Math.min(requested.limit(), MAX_WALLET_PAGE_SIZE));
    WalletId wallet = caller.getWallet();
    return readPage(
        wallet,
        caller.state(),
        query,
        new StatementView(wallet, caller.state().profile(), query, /* isForBank= */ false));
  }

  /** Reads a page with signed payments and without names, which saves two round trips. */
  CompletableFuture<StatementPage> readUnnamedPage(
      WalletId wallet, StatementQuery requested, int shardCount, IntPredicate isScanned) {
    StatementQuery query = requested.withLimit(Math.min(requested.limit(), MAX_WALLET_PAGE_SIZE));
    return readPage(
        wallet,
        query,
        shardCount,
        isScanned,
        (events, unavailableShards) ->
            CompletableFuture.completedFuture(
                events.stream().map(event -> StatementEntry.of(wallet, event)).toList()));
  }

  /** Takes the shard count from {@code state}, because this gateway's topology may be stale. */
  private CompletableFuture<StatementPage> readPage(
      WalletId wallet, WalletState state, StatementQuery query, StatementView view) {
    return readPage(
        wallet,
        query,
        state.getShardCount(),
        shard -> true,
        (events, unavailableShards) -> view.describeEvents(bank, events, unavailableShards));
  }

  private CompletableFuture<StatementPage> readPage(
      WalletId wallet,
      StatementQuery query,
      int shardCount,
      IntPredicate isScanned,
      BiFunction<List<LedgerEvent>, List<Integer>, CompletableFuture<List<StatementEntry>>>
          describeEvents) {
    return scanShards(wallet, query, shardCount, isScanned)
        .thenComposeAsync(
            answers -> {
              List<ScanStatement.Result> scans = listScans(query, answers);
              List<Integer> unavailableShards =
                  IntStream.range(0, shardCount)
                      .filter(shard -> answers.get(shard).isEmpty())
                      .boxed()
                      .toList();
              EventPage merged = mergeScans(query, scans);
              boolean isTruncated =
                  reachesDeletedRecords(query, scans)
                      && !(isNewestFirst(query) && merged.hasMore());
              return ClaimedPayments.addPayments(bank, merged.events())
                  .thenCompose(events -> describeEvents.apply(events, unavailableShards))
                  .thenApply(
                      entries ->
                          new StatementPage(
                              entries,
                              merged.nextCursor(),
                              merged.hasMore(),
                              isTruncated,
                              unavailableShards.isEmpty() ? null : unavailableShards));
            },
            bank.workers());
  }

  /**
   * Asks each shard for about twice its share of the page, and again for a whole page only if the
   * merge needs more. A hot payee's page then reads twice its records, whatever the shard count.
   */
  private CompletableFuture<List<Optional<ScanStatement.Result>>> scanShards(
      WalletId wallet, StatementQuery query, int shardCount, IntPredicate isScanned) {
    int scannedCount = (int) IntStream.range(0, shardCount).filter(isScanned).count();
    StatementQuery share =
        query.withLimit(Math.min(query.limit(), MIN_SHARE + 2 * query.limit() / scannedCount));
    IntFunction<StatementQuery> firstQuery = shard -> shard == wallet.shard() ? query : share;
    return mapShards(
            shardCount,
            shard ->
                isScanned.test(shard)
                    ? scanShard(wallet, firstQuery.apply(shard), shard)
                    : CompletableFuture.completedFuture(Optional.of(createEmptyScan(query, shard))))
        .thenCompose(
            scans -> {
              IntPredicate isCut =
                  shard ->
                      firstQuery.apply(shard).limit() < query.limit()
                          && scans.get(shard).filter(scan -> isFull(scan, share)).isPresent();
              return IntStream.range(0, shardCount).anyMatch(isCut)
                  ? CompletableFuture.supplyAsync(() -> isPageShort(query, scans), bank.workers())
                      .thenCompose(
                          isShort ->
                              mapShards(
                                  shardCount,
                                  shard ->
                                      isShort && isCut.test(shard)
                                          ? scanShard(wallet, query, shard)
                                          : CompletableFuture.completedFuture(scans.get(shard))))
                  : CompletableFuture.completedFuture(scans);
            });
  }

  private CompletableFuture<Optional<ScanStatement.Result>> scanShard(
      WalletId wallet, StatementQuery query, int shard) {
    return bank.readShard(shard, createScan(wallet, query, shard), query.consistency());
  }

  private static <R> CompletableFuture<List<R>> mapShards(
      int shardCount, IntFunction<CompletableFuture<R>> operation) {
    return Futures.collectResults(IntStream.range(0, shardCount).mapToObj(operation).toList());
  }

  private static boolean isFull(ScanStatement.Result scan, StatementQuery query) {
    return scan.page().records().size() == query.limit();
  }

  private static boolean isPageShort(
      StatementQuery query, List<Optional<ScanStatement.Result>> answers) {
    EventPage merged = mergeScans(query, listScans(query, answers));
    return merged.hasMore() && merged.events().size() < query.limit();
  }

  private static List<ScanStatement.Result> listScans(
      StatementQuery query, List<Optional<ScanStatement.Result>> answers) {
    return IntStream.range(0, answers.size())
        .mapToObj(shard -> answers.get(shard).orElseGet(() -> createEmptyScan(query, shard)))
        .toList();
  }

  /**
   * Stands in for a shard that is not scanned, and leaves its component of the cursor unchanged.
   */
  private static ScanStatement.Result createEmptyScan(StatementQuery query, int shard) {
    long position = query.cursor() == null ? 0 : query.cursor().getPosition(shard);
    return new ScanStatement.Result(
        new FeedPage(List.of(), position, 0, position), position, position);
  }

  @SuppressWarnings("NullAway") // javac 17 drops @Nullable from an array in a compact constructor.
  private static ScanStatement createScan(WalletId wallet, StatementQuery query, int shard) {
    long toPosition = query.until() == null ? Long.MAX_VALUE : query.until().getPosition(shard);
    if (isNewestFirst(query) && query.cursor() != null) {
      toPosition = Math.min(toPosition, query.cursor().getPosition(shard));
    }
    return new ScanStatement(
        wallet,
        getFromPosition(query, shard),
        toPosition,
        Objects.requireNonNullElse(query.fromMillis(), 0L),
        Objects.requireNonNullElse(query.toMillis(), Long.MAX_VALUE),
        query.device() == null ? null : query.device().toBytes(),
        query.paymentIdPrefix(),
        isNewestFirst(query),
        query.limit());
  }

  private static EventPage mergeScans(StatementQuery query, List<ScanStatement.Result> scans) {
    List<FeedPage> pages = scans.stream().map(ScanStatement.Result::page).toList();
    PageRange.checkCursor(query.cursor(), pages.stream().map(FeedPage::endPosition).toList());
    PageRange range =
        new PageRange(
            new Cursor(scans.stream().map(ScanStatement.Result::fromPosition).toList()),
            new Cursor(scans.stream().map(ScanStatement.Result::toPosition).toList()),
            query.limit());
    return new PageMerge(range, pages, query.order()).mergeEvents(/* orderAcrossPages= */ true);
  }

  private static boolean reachesDeletedRecords(
      StatementQuery query, List<ScanStatement.Result> scans) {
    return IntStream.range(0, scans.size())
        .anyMatch(
            shard -> {
              long oldestPosition = scans.get(shard).page().startPosition();
              return getFromPosition(query, shard) < oldestPosition
                  && scans.get(shard).fromPosition() == oldestPosition;
            });
  }

  private static long getFromPosition(StatementQuery query, int shard) {
    return isNewestFirst(query) || query.cursor() == null ? 0 : query.cursor().getPosition(shard);
  }

  private static boolean isNewestFirst(StatementQuery query) {
    return query.order() == StatementOrder.NEWEST_FIRST;
  }
}
