package org.offpay.banking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.BusinessDayList;
import org.offpay.api.day.DayClosing;
import org.offpay.api.history.Cursor;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/**
 * Closes business days. A close stores only where the cut-off lies in each shard's feed, so it
 * stops nothing, and every report of the day reads the same events. The days are one document on
 * shard 0, whose version orders concurrent closes.
 */
public record BusinessDays(BankContext bank, Policies policies) {
  private static final String DOCUMENT_NAME = "business-days";
  private static final int MAX_STORED_DAY_COUNT = 400;

  /** Holds the serial floor of the latest restore whose lost payouts the bank has repeated. */
  private static final String CONFIRMATION_DOCUMENT_NAME = "repeated-payouts";

  public CompletableFuture<BusinessDayList> listDays() {
    return bank.ledger()
        .callShard(0, new ReadRestoreStatus())
        .thenCombine(readConfirmation(), BusinessDays::describeRestore)
        .thenCombine(
            readDocument(),
            (restore, document) -> new BusinessDayList(decodeDays(document), restore.orElse(null)));
  }

  /** Records that the latest restore has left no payout to repeat. A later restore voids it. */
  public CompletableFuture<BusinessDayList> confirmRepeatedPayouts() {
    return bank.ledger()
        .callShard(0, new ReadRestoreStatus())
        .thenCombine(
            readConfirmation(),
            (restore, current) ->
                new PutDocument(
                    CONFIRMATION_DOCUMENT_NAME,
                    current.version(),
                    Cbor.encode(restore.serialFloor())))
        .thenCompose(put -> bank.ledger().callShard(0, put))
        .thenCompose(done -> listDays());
  }

  private static Optional<BusinessDayList.LatestRestore> describeRestore(
      ReadRestoreStatus.Result status, Document confirmation) {
    return status.serialFloor() == 0
        ? Optional.empty()
        : Optional.of(
            new BusinessDayList.LatestRestore(
                status.computeRestoredAtMillis(),
                status.recoveryEndMillis(),
                Arrays.equals(confirmation.content(), Cbor.encode(status.serialFloor()))));
  }

  private CompletableFuture<Document> readConfirmation() {
    return bank.ledger().callShard(0, new GetDocument(CONFIRMATION_DOCUMENT_NAME, 0));
  }

  public CompletableFuture<BusinessDay> closeDay(DayClosing closing, String actor) {
    return readDocument()
        .thenCompose(
            document -> {
              List<BusinessDay> days = decodeDays(document);
              BusinessDay previous = days.isEmpty() ? null : days.get(0);
              if (previous != null && closing.date().compareTo(previous.date()) <= 0) {
                return completedFuture(requireRepetition(closing, days));
              }
              return Futures.recoverRefusal(
                  locateDay(closing, previous, actor).thenCompose(day -> storeDay(day, document)),
                  RefusalCode.VERSION_CONFLICT,
                  () -> closeDay(closing, actor));
            });
  }

  private static BusinessDay requireRepetition(DayClosing closing, List<BusinessDay> days) {
    BusinessDay day =
        days.stream()
            .filter(stored -> stored.date().equals(closing.date()))
            .findAny()
            .orElseThrow(
                () ->
                    new ApiException(
                        ErrorCode.REFERENCE_CONFLICT,
                        "date %s precedes the latest closed day, %s"
                            .formatted(closing.date(), days.get(0).date())));
    if (!applyDefaults(closing, day)
        .equals(new DayClosing(day.date(), day.zone(), day.cutOff(), day.feeWallet()))) {
      throw new ApiException(
          ErrorCode.REFERENCE_CONFLICT,
          "day %s was closed with zone %s, cut_off %s and fee_wallet %s"
              .formatted(
                  day.date(), day.zone(), day.cutOff(), Objects.toString(day.feeWallet(), "none")));
    }
    return day;
  }

  private static DayClosing applyDefaults(DayClosing closing, @Nullable BusinessDay defaults) {
    if (defaults == null) {
      if (closing.zone() == null) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST, "zone is required for the first business day");
      }
      return new DayClosing(
          closing.date(),
          closing.zone(),
          requireNonNullElse(closing.cutOff(), DayClosing.MIDNIGHT),
          closing.feeWallet());
    }
    return new DayClosing(
        closing.date(),
        requireNonNullElse(closing.zone(), defaults.zone()),
        requireNonNullElse(closing.cutOff(), defaults.cutOff()),
        closing.feeWallet() == null ? defaults.feeWallet() : closing.feeWallet());
  }

  private CompletableFuture<BusinessDay> locateDay(
      DayClosing requested, @Nullable BusinessDay previous, String actor) {
    DayClosing closing = applyDefaults(requested, previous);
    String zone = requireNonNull(closing.zone());
    String cutOff = requireNonNull(closing.cutOff());
    LocalDate date = LocalDate.parse(closing.date());
    long toMillis = DayClosing.computeEndMillis(date, zone, cutOff);
    long fromMillis =
        previous == null
            ? DayClosing.computeEndMillis(date.minusDays(1), zone, cutOff)
            : previous.toMillis();
    if (toMillis <= fromMillis) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the cut-off %s must be after the previous day's, %s"
              .formatted(Instant.ofEpochMilli(toMillis), Instant.ofEpochMilli(fromMillis)));
    }
    return requireRegistered(requested.feeWallet())
        .thenCompose(unused -> readTimeAfter(toMillis))
        .thenCompose(
            nowMillis ->
                (previous == null
                        ? locateFirstStart(fromMillis, nowMillis)
                        : FeedExtents.readExtents(bank)
                            .thenApply(extents -> extents.rewindIfLost(previous.endCursor())))
                    .thenCompose(
                        start ->
                            searchFeed(start, toMillis)
                                .thenApply(
                                    scans ->
                                        new BusinessDay(
                                            closing.date(),
                                            zone,
                                            cutOff,
                                            closing.feeWallet(),
                                            fromMillis,
                                            toMillis,
                                            start,
                                            toCursor(scans),
                                            actor,
                                            nowMillis))));
  }

  private CompletableFuture<?> requireRegistered(@Nullable WalletId wallet) {
    return wallet == null
        ? completedFuture(new Done())
        : bank.ledger().callHomeShard(wallet, new ReadWallet(wallet));
  }

  /**
   * Returns the earliest time of any shard. One that has not reached the cut-off could still add to
   * the day.
   */
  private CompletableFuture<Long> readTimeAfter(long cutOffMillis) {
    return bank.callAllShards(new ReadShard())
        .thenApply(
            shards -> {
              long nowMillis =
                  shards.stream().mapToLong(ShardState::timeMillis).min().orElseThrow();
              if (nowMillis < cutOffMillis) {
                throw new ApiException(
                    ErrorCode.POLICY_VIOLATION,
                    "the day ends at %s, and the ledger's time is %s"
                        .formatted(
                            Instant.ofEpochMilli(cutOffMillis), Instant.ofEpochMilli(nowMillis)));
              }
              return nowMillis;
            });
  }

  private CompletableFuture<Cursor> locateFirstStart(long fromMillis, long nowMillis) {
    boolean mayBePastRetention =
        fromMillis < nowMillis - policies.getCachedPolicy().retentionMillis();
    return searchFeed(new Cursor(List.of()), fromMillis)
        .thenApply(
            scans -> {
              if (mayBePastRetention
                  && scans.stream()
                      .anyMatch(
                          scan ->
                              scan.toPosition() > 0
                                  && scan.toPosition() == scan.page().startPosition())) {
                throw new ApiException(
                    ErrorCode.FEED_TRUNCATED,
                    "the events from "
                        + Instant.ofEpochMilli(fromMillis)
                        + " on are past retention; start with a later day");
              }
              return toCursor(scans);
            });
  }

  /**
   * A scan's range ends at the first event from {@code timeMillis} on, whichever wallet it names.
   */
  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  private CompletableFuture<List<ScanStatement.Result>> searchFeed(Cursor start, long timeMillis) {
    return bank.mapShards(
        shard ->
            bank.ledger()
                .callShard(
                    shard,
                    new ScanStatement(
                        WalletId.of(shard, 0),
                        start.getPosition(shard),
                        Long.MAX_VALUE,
                        0,
                        timeMillis,
                        null,
                        null,
                        false,
                        1)));
  }

  private static Cursor toCursor(List<ScanStatement.Result> scans) {
    return new Cursor(scans.stream().map(ScanStatement.Result::toPosition).toList());
  }

  private CompletableFuture<BusinessDay> storeDay(BusinessDay day, Document current) {
    List<BusinessDay> days = new ArrayList<>(List.of(day));
    long byteCount = ApiJson.write(new BusinessDayList(days)).length;
    for (BusinessDay earlier : decodeDays(current)) {
      byteCount += ApiJson.write(earlier).length + 1;
      if (days.size() < MAX_STORED_DAY_COUNT && byteCount <= Limits.MAX_DOCUMENT_BYTES) {
        days.add(earlier);
      }
    }
    return bank.ledger()
        .callShard(
            0,
            new PutDocument(
                DOCUMENT_NAME, current.version(), ApiJson.write(new BusinessDayList(days))))
        .thenApply(done -> day);
  }

  private CompletableFuture<Document> readDocument() {
    return bank.ledger().callShard(0, new GetDocument(DOCUMENT_NAME, 0));
  }

  private static List<BusinessDay> decodeDays(Document document) {
    byte[] content = document.content();
    try {
      return content == null
          ? List.of()
          : ApiJson.readResponse(content, BusinessDayList.class).days();
    } catch (IOException e) {
      throw new UncheckedIOException("document " + DOCUMENT_NAME + " is malformed", e);
    }
  }
}
