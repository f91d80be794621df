package org.offpay.transport;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Returns the error that a dependent stage or {@code get} has wrapped. */
  public static Throwable unwrapError(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return isWrapper && cause != null ? unwrapError(cause) : error;
  }

  /** Starts {@code operation}, and turns an exception that it throws into a failed future. */
  public static <T> CompletableFuture<T> captureError(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Continues with {@code fallback} if {@code future} fails with a refusal of {@code code}. */
  public static <T> CompletableFuture<T> recoverRefusal(
      CompletableFuture<T> future, RefusalCode code, Supplier<CompletableFuture<T>> fallback) {
    return future.exceptionallyCompose(
        error ->
            unwrapError(error) instanceof RefusalException refusal && refusal.getCode() == code
                ? fallback.get()
                : future);
  }

  /** Waits for all {@code futures}, then gives their results in order, or fails if one failed. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Waits for all {@code futures}, and returns the results of those that succeed, in order. */
  public static <T> CompletableFuture<List<T>> collectSuccesses(
      List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .handle(
            (unused, error) ->
                futures.stream()
                    .filter(future -> !future.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList());
  }
}
