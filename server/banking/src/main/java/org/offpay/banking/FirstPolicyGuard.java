package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.cluster.config.Topology;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;

/**
 * A majority of any shard confirms the default policy to a gateway. The first update therefore
 * needs a majority of every shard to poll shard 0 before it is stored, and to have it afterwards.
 */
final class FirstPolicyGuard {
  private static final long FIRST_VERSION = 1;
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_MILLIS = 200;

  private final LedgerClient ledger;
  private final DocumentWatcher<?> document;

  FirstPolicyGuard(LedgerClient ledger, DocumentWatcher<?> document) {
    this.ledger = ledger;
    this.document = document;
  }

  /** Runs {@code update} between the two checks, which fail with {@code unavailable}. */
  <T> CompletableFuture<T> runUpdate(Supplier<CompletableFuture<T>> update) {
    return requireMajorities(hasVersion -> hasVersion != null, computeDeadlineNanos())
        .thenCompose(unused -> update.get())
        .thenCompose(
            result ->
                requireMajorities(Boolean.TRUE::equals, computeDeadlineNanos())
                    .thenApply(unused -> result));
  }

  private static long computeDeadlineNanos() {
    return System.nanoTime() + RETRY_TIMEOUT_NANOS;
  }

  /** {@code isConfirmation} gets whether a node has the version, or null without an answer. */
  private CompletableFuture<Boolean> requireMajorities(
      Predicate<@Nullable Boolean> isConfirmation, long deadlineNanos) {
    return ledger
        .getDocuments()
        .announceVersion(document, FIRST_VERSION)
        .thenCompose(
            adoptions -> {
              Optional<Topology.Shard> shard = findUnconfirmedShard(adoptions, isConfirmation);
              if (shard.isEmpty()) {
                return completedFuture(true);
              }
              if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ApiException(
                    Problem.of(
                        ErrorCode.UNAVAILABLE,
                        "the first policy update needs a majority of shard %d (nodes %s) that runs and reaches shard 0; repeat it then"
                            .formatted(shard.get().id(), shard.get().replicas())));
              }
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                  .thenCompose(unused -> requireMajorities(isConfirmation, deadlineNanos));
            });
  }

  private Optional<Topology.Shard> findUnconfirmedShard(
      Map<Integer, Boolean> adoptions, Predicate<@Nullable Boolean> isConfirmation) {
    List<Topology.Shard> shards = ledger.getTopology().shards();
    return shards.stream()
        .filter(
            shard ->
                shard.replicas().stream()
                        .filter(id -> !isConfirmation.test(adoptions.get(id)))
                        .count()
                    > shard.replicas().size() / 2)
        .findFirst();
  }
}
