package org.offpay.bench.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.HistoryClock;
import org.offpay.client.ApiCall;

/**
 * One round of attempts over HTTPS, as the shipped client's {@code HedgedCall} makes it: while all
 * are silent another starts beside them, and the first response ends the others. A refusal waits
 * for the attempts that another gateway may have admitted.
 */
final class HedgedExchanges {
  /** Takes each attempt when it ends. */
  interface Listener {
    /**
     * Takes a failed or refused attempt of a round that continues or was decided otherwise.
     *
     * @param hasFailed false if it was cancelled before its gateway counted as silent
     */
    void handleLostAttempt(Attempt attempt, boolean hasFailed);

    /** Takes the first result, or else the first refusal or the last failure. */
    void handleLastAttempt(Attempt attempt, int hedgeCount);
  }

  private final PhoneSession phone;
  private final RetryLoop loop;
  private final RetriedRequest operation;
  private final Supplier<ApiCall<?>> callFactory;
  private final Failover failover;
  private final Listener listener;
  private final LoopTimer hedgeTimer;
  private final List<Exchange> running = new ArrayList<>(1);
  private int attemptCount;
  private @Nullable Attempt refusal;
  private boolean isOver;

  HedgedExchanges(
      PhoneSession phone,
      RetriedRequest operation,
      Supplier<ApiCall<?>> callFactory,
      Listener listener) {
    this.phone = phone;
    loop = phone.loop;
    this.operation = operation;
    this.callFactory = callFactory;
    failover = phone.failover;
    this.listener = listener;
    hedgeTimer = new LoopTimer(loop.eventLoop);
  }

  /** A slow or hung-up request gets no second attempt, which would replace what it tests. */
  void startAttempt(int gateway, boolean isSlow) {
    Exchange exchange =
        new Exchange(
            loop.eventLoop, this::createCall, operation.isHangup(), gateway, this::handleAttempt);
    operation.handleSend(gateway);
    running.add(exchange);
    attemptCount++;
    if (loop.profile.isHedged()
        && !isSlow
        && !operation.isHangup()
        && attemptCount < failover.getGatewayCount()) {
      scheduleHedge(exchange.computeHedgeMicros(attemptCount));
    }
    HttpConnection connection = phone.idleConnection;
    phone.idleConnection = null;
    if (connection != null) {
      connection.sendFollowUp(exchange);
    } else {
      loop.getPool(gateway, phone.isUploader, isSlow).startExchange(exchange);
    }
  }

  /** Closes the connections of the running attempts. */
  void cancel() {
    isOver = true;
    hedgeTimer.cancel();
    List.copyOf(running).forEach(exchange -> exchange.abort("cancelled"));
    if (refusal != null) {
      listener.handleLostAttempt(refusal, /* hasFailed= */ true);
    }
  }

  private ApiCall<?> createCall() {
    if (running.size() > 1) {
      loop.eventLoop.execute(this::withdrawProbes);
    }
    return callFactory.get();
  }

  /**
   * The shipped client holds back its other attempts until the one that has a connection is
   * overdue.
   */
  private void withdrawProbes() {
    for (Exchange exchange : List.copyOf(running)) {
      if (!isOver
          && refusal == null
          && !exchange.isConnected()
          && running.stream().anyMatch(Exchange::isConnected)) {
        attemptCount--;
        exchange.abort("another attempt connected first");
        scheduleHedge(HistoryClock.getMicros());
      }
    }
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
    if (isOver) {
      listener.handleLostAttempt(attempt, attempt.endMicros() >= exchange.computeHedgeMicros(1));
      return;
    }
    if (attempt.response() != null && !attempt.isRefused()) {
      phone.idleConnection = exchange.reusableConnection;
      finishRound(attempt);
      phone.idleConnection = null;
      return;
    }
    if (refusal == null && attempt.isRefused()) {
      refusal = attempt;
      hedgeTimer.cancel();
    } else if (refusal != null || !running.isEmpty()) {
      listener.handleLostAttempt(attempt, /* hasFailed= */ true);
    }
    if (refusal != null && running.stream().noneMatch(Exchange::isConnected)) {
      Attempt firstRefusal = refusal;
      refusal = null;
      finishRound(firstRefusal);
    } else if (running.isEmpty()) {
      finishRound(attempt);
    }
  }

  private void finishRound(Attempt lastAttempt) {
    cancel();
    listener.handleLastAttempt(lastAttempt, attemptCount - 1);
  }
}
