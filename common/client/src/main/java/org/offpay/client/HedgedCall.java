package org.offpay.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.offpay.api.ApiException;

/**
 * Sends a call to one gateway and, while that is silent, to further ones beside it. The first
 * result or final refusal ends it. A silent gateway thus costs at most about a second, and a slow
 * link keeps its whole timeout.
 */
final class HedgedCall<R> {
  private static final long DEADLINE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final BiFunction<Integer, List<HttpAttempt<R>>, HttpAttempt<R>> createAttempt;
  private final int maxAttemptCount;
  private final CompletionService<R> completions =
      new ExecutorCompletionService<>(ClientThreads.EXECUTOR);
  private final List<HttpAttempt<R>> attempts = new CopyOnWriteArrayList<>();
  private final List<Future<R>> results = new ArrayList<>();
  private final IdentityHashMap<Future<R>, Integer> indexesByResult = new IdentityHashMap<>();
  private int finishedIndex;

  /** {@code createAttempt} gets the number of earlier attempts, and a view of all attempts. */
  HedgedCall(
      BiFunction<Integer, List<HttpAttempt<R>>, HttpAttempt<R>> createAttempt,
      int maxAttemptCount) {
    this.createAttempt = createAttempt;
    this.maxAttemptCount = maxAttemptCount;
  }

  /** Throws an {@link IOException} only once every attempt that it started has failed. */
  R execute() throws IOException {
    try {
      startAttempt();
      for (int failedCount = 1; ; failedCount++) {
        Future<R> result = awaitCompletion();
        finishedIndex = requireNonNull(indexesByResult.get(result));
        try {
          return ClientThreads.awaitResult(result);
        } catch (IOException e) {
          if (failedCount == attempts.size()) {
            throw e;
          }
          if (attempts.size() < maxAttemptCount) {
            startAttempt();
          }
        } catch (ApiException e) {
          if (!e.isRetryable()) {
            throw e;
          }
          return awaitAdmittedAttempt(e);
        }
      }
    } catch (InterruptedException e) {
      throw ClientThreads.reportInterruption();
    } finally {
      for (int index = 0; index < attempts.size(); index++) {
        if (!results.get(index).isDone()) {
          attempts.get(index).cancel();
        }
      }
    }
  }

  int getAttemptCount() {
    return attempts.size();
  }

  /** Returns the number of the attempt whose answer or failure ended the call. */
  int getFinishedIndex() {
    return finishedIndex;
  }

  /** One gateway's lack of capacity must not discard the work that another has admitted. */
  private R awaitAdmittedAttempt(ApiException refusal) throws InterruptedException {
    while (true) {
      long nowNanos = System.nanoTime();
      boolean isExpected = false;
      for (int index = 0; index < attempts.size(); index++) {
        isExpected |= !results.get(index).isDone() && attempts.get(index).expectsResponse(nowNanos);
      }
      Future<R> result =
          completions.poll(isExpected ? DEADLINE_CHECK_NANOS : 0, TimeUnit.NANOSECONDS);
      if (result == null && !isExpected) {
        throw refusal;
      }
      if (result != null) {
        try {
          R value = result.get();
          finishedIndex = requireNonNull(indexesByResult.get(result));
          return value;
        } catch (ExecutionException alsoFailed) {
          // The refusal stands, with its Retry-After.
        }
      }
    }
  }

  private Future<R> awaitCompletion() throws InterruptedException {
    while (true) {
      long nowNanos = System.nanoTime();
      int openCount = (int) results.stream().filter(result -> !result.isDone()).count();
      long hedgeDelayNanos = attempts.size() == maxAttemptCount ? DEADLINE_CHECK_NANOS : 0;
      for (int index = 0; index < attempts.size(); index++) {
        HttpAttempt<R> attempt = attempts.get(index);
        if (!results.get(index).isDone()) {
          attempt.enforceDeadline(nowNanos);
          hedgeDelayNanos =
              Math.max(hedgeDelayNanos, attempt.getHedgeDelayNanos(openCount, nowNanos));
        }
      }
      Future<R> result =
          completions.poll(Math.min(hedgeDelayNanos, DEADLINE_CHECK_NANOS), TimeUnit.NANOSECONDS);
      if (result != null) {
        return result;
      }
      if (hedgeDelayNanos == 0 && !results.stream().allMatch(Future::isDone)) {
        startAttempt();
      }
    }
  }

  private void startAttempt() {
    HttpAttempt<R> attempt = createAttempt.apply(attempts.size(), attempts);
    attempts.add(attempt);
    Future<R> result = completions.submit(attempt::send);
    indexesByResult.put(result, results.size());
    results.add(result);
  }
}
