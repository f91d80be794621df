package org.offpay.bench.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.bench.history.HistoryClock;
import org.offpay.client.ApiCall;

/**
 * One round of attempts over HTTPS, as the shipped client's {@code HedgedCall} makes it: while all
 * are silent another starts beside them, and the first response ends the others.
 */
final class HedgedExchanges {
  /** Takes each attempt when it ends. */
  interface Listener {
    /**
     * Takes an attempt without a response, of a round that continues or was decided otherwise.
     *
     * @param hasFailed false if it was cancelled before its gateway counted as silent
     */
    void handleLostAttempt(Attempt attempt, boolean hasFailed);

    /** Takes the first response, or the last failure. */
    void handleLastAttempt(Attempt attempt, int hedgeCount);
  }

  private final RetryLoop loop;
  private final RetriedRequest operation;
  private final Supplier<ApiCall<?>> callFactory;
  private final Failover failover;
  private final Listener listener;
  private final LoopTimer hedgeTimer;
  private final List<Exchange> running = new ArrayList<>(1);
  private int attemptCount;
  private boolean isOver;

  HedgedExchanges(
      RetryLoop loop,
      RetriedRequest operation,
      Supplier<ApiCall<?>> callFactory,
      Failover failover,
      Listener listener) {
    this.loop = loop;
    this.operation = operation;
    this.callFactory = callFactory;
    this.failover = failover;
    this.listener = listener;
    hedgeTimer = new LoopTimer(loop.eventLoop);
  }

  /** A slow or hung-up request gets no second attempt, which would replace what it tests. */
  void startAttempt(int gateway, boolean isSlow) {
    Exchange exchange =
        new Exchange(
            loop.eventLoop, callFactory, operation.isHangup(), gateway, this::handleAttempt);
    running.add(exchange);
    attemptCount++;
    if (loop.profile.isHedged()
        && !isSlow
        && !operation.isHangup()
        && attemptCount < failover.getGatewayCount()) {
      scheduleHedge(exchange.computeHedgeMicros(attemptCount));
    }
    loop.getPool(gateway, operation.isUpload(), isSlow).startExchange(exchange);
  }

  /** Closes the connections of the running attempts. */
  void cancel() {
    isOver = true;
    hedgeTimer.cancel();
    List.copyOf(running).forEach(exchange -> exchange.abort("cancelled"));
  }

  private void scheduleHedge(long hedgeMicros) {
    hedgeTimer.schedule(
        hedgeMicros - HistoryClock.getMicros(), TimeUnit.MICROSECONDS, this::hedgeIfSilent);
  }

  private void hedgeIfSilent() {
    long hedgeMicros =
        running.stream()
            .mapToLong(exchange -> exchange.computeHedgeMicros(attemptCount))
            .max()
            .orElseThrow();
    if (hedgeMicros > HistoryClock.getMicros()) {
      scheduleHedge(hedgeMicros);
    } else {
      startAttempt(failover.takeNextGateway(), /* isSlow= */ false);
    }
  }

  private void handleAttempt(Exchange exchange, Attempt attempt) {
    running.remove(exchange);
    if (isOver || (attempt.response() == null && !running.isEmpty())) {
      listener.handleLostAttempt(
          attempt, !isOver || attempt.endMicros() >= exchange.computeHedgeMicros(1));
    } else {
      cancel();
      listener.handleLastAttempt(attempt, attemptCount - 1);
    }
  }
}
