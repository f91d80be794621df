package org.offpay.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import okhttp3.OkHttpClient;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.GatewayList;

/**
 * Runs one round of a {@link GatewayFailover} on threads. The first result or final refusal ends
 * it, and a slow link keeps its whole timeout.
 */
final class HedgedCall<R> {
  /** The longest sleep, because an attempt's progress can bring a timeout forward. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final IntFunction<OkHttpClient> httpByGateway;
  private final GatewaySelector selector;
  private final GatewayFailover failover;
  private final ApiCall<R> call;
  private final CompletionService<R> completions =
      new ExecutorCompletionService<>(ClientThreads.EXECUTOR);
  private final List<HttpAttempt<?>> attempts = new CopyOnWriteArrayList<>();
  private final List<HttpAttempt<?>> running = new ArrayList<>();
  private final List<HttpAttempt<?>> probes = new ArrayList<>();
  private final IdentityHashMap<Future<R>, HttpAttempt<R>> attemptsByResult =
      new IdentityHashMap<>();
  private int finishedIndex;

  HedgedCall(
      IntFunction<OkHttpClient> httpByGateway,
      GatewaySelector selector,
      GatewayFailover failover,
      ApiCall<R> call) {
    this.httpByGateway = httpByGateway;
    this.selector = selector;
    this.failover = failover;
    this.call = call;
  }

  /** Throws an {@link IOException} only once every attempt that it started has failed. */
  R execute() throws IOException {
    try {
      startAttempt();
      while (true) {
        Future<R> result = awaitCompletion();
        try {
          return ClientThreads.awaitResult(result);
        } catch (IOException e) {
          failover.recordSilence(finishedIndex, System.nanoTime());
          if (running.isEmpty()) {
            throw e;
          }
          if (failover.hasUntriedGateway()) {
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
      long nowNanos = System.nanoTime();
      for (HttpAttempt<?> attempt : running) {
        if (failover.getTimeoutNanos(attempt, 1, nowNanos) <= 0) {
          failover.recordSilence(attempt.getGatewayIndex(), nowNanos);
        }
        attempt.cancel();
      }
      probes.forEach(HttpAttempt::cancel);
    }
  }

  /** Returns the gateway whose answer or failure ended the call. */
  int getFinishedIndex() {
    return finishedIndex;
  }

  /** One gateway's lack of capacity must not discard the work that another has admitted. */
  private R awaitAdmittedAttempt(ApiException refusal) throws InterruptedException {
    int refusingIndex = finishedIndex;
    while (true) {
      long nowNanos = System.nanoTime();
      boolean isExpected =
          running.stream().anyMatch(attempt -> failover.isWorthAwaiting(attempt, nowNanos));
      Future<R> result = pollAttempt(isExpected ? CHECK_INTERVAL_NANOS : 0);
      if (result != null) {
        try {
          return result.get();
        } catch (ExecutionException alsoFailed) {
          // The refusal stands, with its Retry-After.
          finishedIndex = refusingIndex;
        }
      } else if (!isExpected) {
        throw refusal;
      }
    }
  }

  private Future<R> awaitCompletion() throws InterruptedException {
    for (long waitNanos = 0; ; ) {
      Future<R> result = pollAttempt(waitNanos);
      if (result != null) {
        return result;
      }
      long nowNanos = System.nanoTime();
      running.forEach(attempt -> attempt.enforceDeadline(nowNanos));
      long hedgeDelayNanos = failover.getHedgeDelayNanos(running, nowNanos);
      long probeDelayNanos = failover.getProbeDelayNanos(running, nowNanos);
      if (hedgeDelayNanos == 0) {
        startAttempt();
      } else if (probeDelayNanos == 0) {
        startProbe();
      }
      waitNanos = Math.min(CHECK_INTERVAL_NANOS, Math.min(hedgeDelayNanos, probeDelayNanos));
    }
  }

  /** Returns the result of an attempt, or null after the timeout or the end of a probe. */
  private @Nullable Future<R> pollAttempt(long timeoutNanos) throws InterruptedException {
    Future<R> result = completions.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    HttpAttempt<R> attempt = attemptsByResult.get(result);
    if (attempt == null) {
      return null;
    }
    running.remove(attempt);
    finishedIndex = attempt.getGatewayIndex();
    return result;
  }

  private void startAttempt() {
    HttpAttempt<R> attempt =
        createAttempt(failover.selectGateway(System.nanoTime()), call, attempts);
    attempts.add(attempt);
    running.add(attempt);
    attemptsByResult.put(completions.submit(attempt::send), attempt);
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "NullAway"}) // A failed probe changes nothing.
  private void startProbe() {
    int index = failover.startProbe(System.nanoTime());
    HttpAttempt<GatewayList> probe =
        createAttempt(index, PublicCalls.listGateways(), Collections.emptyList());
    probes.add(probe);
    completions.submit(
        () -> {
          failover.recordProbe(index, probe.send(), System.nanoTime());
          return null;
        });
  }

  private <T> HttpAttempt<T> createAttempt(
      int index, ApiCall<T> sentCall, List<HttpAttempt<?>> siblings) {
    return new HttpAttempt<>(
        httpByGateway.apply(index), selector, failover, index, sentCall, siblings);
  }
}
