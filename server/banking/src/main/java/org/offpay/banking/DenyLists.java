package org.offpay.banking;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.DenyList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the deny list from all shards when a phone asks, and reuses it for a short time.
 * Thread-safe.
 */
public final class DenyLists {
  private static final Logger logger = LoggerFactory.getLogger(DenyLists.class);

  private static final long MIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A gateway thus makes the shards read at most 1,000 rows a second. */
  private static final long LIFETIME_NANOS_PER_ROW = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long READ_TIMEOUT_MILLIS = 2_000;

  /** A synchronizing phone waits no longer for a slow shard. */
  private static final long MAX_WAIT_MILLIS = 500;

  /**
   * A request in this last part of the lifetime starts the next read, so a busy gateway never
   * waits.
   */
  private static final long REFRESH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final CompletableFuture<Boolean> NO_WAIT = completedFuture(false);

  private final Supplier<CompletableFuture<List<ListDeniedAllowances.Result>>> shardReader;
  private final Supplier<BankSigner> signer;
  private final LongSupplier nanoClock;
  private final int foundingShardCount;
  private volatile @Nullable DenyList latest;
  private volatile long expiresAtNanos;
  private List<AllowanceId> latestIds = List.of();
  private CompletableFuture<Boolean> refresh = NO_WAIT;
  private CompletableFuture<Boolean> refreshWait = NO_WAIT;

  DenyLists(BankContext bank) {
    this(
        () ->
            bank.callAllShards(new ListDeniedAllowances(DenyList.MAX_ENTRY_COUNT))
                .thenApplyAsync(results -> results, bank.workers()),
        () -> bank.getKeys().getSigner(),
        System::nanoTime,
        bank.ledger().getTopology().foundingShardCount());
  }

  DenyLists(
      Supplier<CompletableFuture<List<ListDeniedAllowances.Result>>> shardReader,
      Supplier<BankSigner> signer,
      LongSupplier nanoClock,
      int foundingShardCount) {
    this.foundingShardCount = foundingShardCount;
    this.shardReader = shardReader;
    this.signer = signer;
    this.nanoClock = nanoClock;
    expiresAtNanos = nanoClock.getAsLong();
  }

  /**
   * Returns the list unless it has {@code knownChecksum}. While a shard is down, it is the last
   * complete one, or none: advice must not fail a synchronization.
   */
  public CompletableFuture<DenyListUpdate> readUpdate(Optional<Long> knownChecksum) {
    long remainingNanos = expiresAtNanos - nanoClock.getAsLong();
    CompletableFuture<Boolean> wait =
        remainingNanos > REFRESH_LEAD_NANOS ? NO_WAIT : startRefresh();
    return (remainingNanos > 0 ? NO_WAIT : wait)
        .thenApply(
            unused -> {
              DenyList list = latest;
              if (list != null && list.signingKeyId() != signer.get().keyId()) {
                list = signAgain();
              }
              return new DenyListUpdate(
                  list == null || knownChecksum.equals(Optional.of(list.getChecksum()))
                      ? null
                      : list);
            });
  }

  /** Phones discard a list under a revoked key, and a shard's outage may prevent a new one. */
  private synchronized DenyList signAgain() {
    DenyList list =
        signer.get().signDenyList(requireNonNull(latest).getIssuedAtMillis(), latestIds);
    latest = list;
    return list;
  }

  private synchronized CompletableFuture<Boolean> startRefresh() {
    if (refresh.isDone() && expiresAtNanos - nanoClock.getAsLong() <= REFRESH_LEAD_NANOS) {
      refresh =
          shardReader
              .get()
              .orTimeout(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .handle(
                  (results, error) -> {
                    long rowCount = error == null ? publishList(results) : 0;
                    expiresAtNanos =
                        nanoClock.getAsLong()
                            + Math.max(MIN_LIFETIME_NANOS, rowCount * LIFETIME_NANOS_PER_ROW);
                    return error == null;
                  });
      refreshWait = refresh.copy().completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return refreshWait;
  }

  /**
   * Returns the number of rows read. The shards and causes take turns, so none displaces the
   * others.
   */
  private synchronized int publishList(List<ListDeniedAllowances.Result> results) {
    List<List<AllowanceId>> lists =
        results.stream()
            .flatMap(result -> Stream.of(result.deniedByStatus(), result.deniedByKeyReplacement()))
            .toList();
    int maxLength = lists.stream().mapToInt(List::size).max().orElse(0);
    List<AllowanceId> ids =
        IntStream.range(0, maxLength)
            .boxed()
            .flatMap(
                index ->
                    lists.stream().filter(list -> index < list.size()).map(list -> list.get(index)))
            .toList();
    if (ids.size() > DenyList.MAX_ENTRY_COUNT) {
      logger.warn(
          "The deny list holds only {} of at least {} denied allowances",
          DenyList.MAX_ENTRY_COUNT,
          ids.size());
    }
    // Unlike the maximum, the mean advances with each shard's time, even one that is behind. An
    // added shard would lower it, because it starts at the time of shard 0.
    long timeMillis =
        results.stream()
                .limit(foundingShardCount)
                .mapToLong(ListDeniedAllowances.Result::timeMillis)
                .sum()
            / foundingShardCount;
    latestIds = ids.stream().limit(DenyList.MAX_ENTRY_COUNT).toList();
    latest = signer.get().signDenyList(timeMillis, latestIds);
    return ids.size();
  }
}
