package org.offpay.banking;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs a batch in consecutive slices while payments are being settled, because they queue behind a
 * batch on the RPC threads. Otherwise it runs whole, which is faster.
 */
public record BatchPacer(BooleanSupplier hasRecentPayments, Executor workers) {
  static final int SLICE_SIZE = 500;

  /** Returns the results of all slices in order. No slice starts after one has failed. */
  public <Q, R> CompletableFuture<List<R>> executeBatch(
      List<Q> requests, Function<List<Q>, CompletableFuture<List<R>>> executeSlice) {
    return executeRemaining(requests, executeSlice, new ArrayList<>(requests.size()));
  }

  private <Q, R> CompletableFuture<List<R>> executeRemaining(
      List<Q> requests,
      Function<List<Q>, CompletableFuture<List<R>>> executeSlice,
      List<R> results) {
    if (requests.isEmpty()) {
      return CompletableFuture.completedFuture(results);
    }
    int sliceSize =
        hasRecentPayments.getAsBoolean() ? Math.min(SLICE_SIZE, requests.size()) : requests.size();
    return executeSlice
        .apply(requests.subList(0, sliceSize))
        .thenComposeAsync(
            sliceResults -> {
              results.addAll(sliceResults);
              return executeRemaining(
                  requests.subList(sliceSize, requests.size()), executeSlice, results);
            },
            workers);
  }
}
