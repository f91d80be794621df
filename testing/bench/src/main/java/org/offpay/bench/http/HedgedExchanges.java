package org.offpay.bench.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.GatewayList;
import org.offpay.client.ApiCall;
import org.offpay.client.GatewayFailover;
import org.offpay.client.PublicCalls;

/**
 * Runs one round of the shipped client's {@link GatewayFailover} on an event loop. The first
 * response ends the other attempts. A refusal waits for the attempts that another gateway may have
 * admitted.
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
    void handleLastAttempt(Attempt attempt);
  }

  private final PhoneSession phone;
  private final RetryLoop loop;
  private final RetriedRequest operation;
  private final Supplier<ApiCall<?>> callFactory;
  private final GatewayFailover failover;
  private final Listener listener;
  private final LoopTimer hedgeTimer;
  private final List<Exchange> running = new ArrayList<>(1);
  private final List<Exchange> probes = new ArrayList<>(0);
  private boolean isHedged;
  private @Nullable Attempt refusal;
  private boolean isOver;

  HedgedExchanges(
      PhoneSession phone,
      GatewayFailover failover,
      RetriedRequest operation,
      Supplier<ApiCall<?>> callFactory,
      Listener listener) {
    this.phone = phone;
    loop = phone.loop;
    this.operation = operation;
    this.callFactory = callFactory;
    this.failover = failover;
    this.listener = listener;
    hedgeTimer = new LoopTimer(loop.eventLoop);
  }

  /** A slow or hung-up request gets no second attempt, which would replace what it tests. */
  void startAttempt(boolean isSlow) {
    int gateway = failover.selectGateway(System.nanoTime());
    Exchange exchange =
        new Exchange(
            loop.eventLoop, this::createCall, operation.isHangup(), gateway, this::handleAttempt);
    operation.handleSend(gateway);
    running.add(exchange);
    isHedged = loop.profile.isHedged() && !isSlow && !operation.isHangup();
    scheduleHedge();
    HttpConnection connection = phone.idleConnection;
    phone.idleConnection = null;
    if (connection != null && phone.idleGateway == gateway) {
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
    List.copyOf(probes).forEach(probe -> probe.abort("cancelled"));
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
        failover.withdrawAttempt(exchange);
        exchange.abort("another attempt connected first");
        scheduleHedge();
      }
    }
  }

  private void scheduleHedge() {
    if (isHedged) {
      long nowNanos = System.nanoTime();
      long delayNanos =
          Math.min(
              failover.getHedgeDelayNanos(running, nowNanos),
              failover.getProbeDelayNanos(running, nowNanos));
      hedgeTimer.schedule(delayNanos, TimeUnit.NANOSECONDS, this::hedgeIfSilent);
    }
  }

  private void hedgeIfSilent() {
    long nowNanos = System.nanoTime();
    if (failover.getHedgeDelayNanos(running, nowNanos) == 0) {
      startAttempt(/* isSlow= */ false);
      return;
    }
    if (failover.getProbeDelayNanos(running, nowNanos) == 0) {
      int gateway = failover.startProbe(nowNanos);
      Exchange probe =
          new Exchange(
              loop.eventLoop,
              PublicCalls::listGateways,
              /* isHangup= */ false,
              gateway,
              this::handleProbe);
      probes.add(probe);
      loop.getPool(gateway, phone.isUploader, /* isSlow= */ false).startExchange(probe);
    }
    scheduleHedge();
  }

  private void handleProbe(Exchange probe, Attempt attempt) {
    probes.remove(probe);
    Attempt.Response response = attempt.response();
    if (isOver || refusal != null || response == null) {
      return;
    }
    try {
      GatewayList list =
          PublicCalls.listGateways().parseResponse(response.status(), response.body());
      failover.recordProbe(attempt.gateway(), list, System.nanoTime());
    } catch (IOException | ApiException refusedOrUnsupported) {
      return;
    }
    runWithIdleConnection(probe, this::hedgeIfSilent);
  }

  /** Lets an attempt that {@code action} starts use the connection of {@code answered}. */
  private void runWithIdleConnection(Exchange answered, Runnable action) {
    phone.idleConnection = answered.reusableConnection;
    phone.idleGateway = answered.getGatewayIndex();
    action.run();
    phone.idleConnection = null;
  }

  private void handleAttempt(Exchange exchange, Attempt attempt) {
    running.remove(exchange);
    long nowNanos = System.nanoTime();
    boolean hasFailed = !isOver || failover.getTimeoutNanos(exchange, 1, nowNanos) <= 0;
    if (attempt.response() == null && hasFailed) {
      failover.recordSilence(attempt.gateway(), nowNanos);
    }
    if (isOver) {
      listener.handleLostAttempt(attempt, hasFailed);
      return;
    }
    if (attempt.response() != null && !attempt.isRefused()) {
      runWithIdleConnection(exchange, () -> finishRound(attempt));
      return;
    }
    if (refusal == null && attempt.isRefused()) {
      refusal = attempt;
      hedgeTimer.cancel();
    } else if (refusal != null || !running.isEmpty()) {
      listener.handleLostAttempt(attempt, /* hasFailed= */ true);
    }
    if (refusal != null && running.stream().noneMatch(this::expectsResponse)) {
      Attempt firstRefusal = refusal;
      refusal = null;
      finishRound(firstRefusal);
    } else if (running.isEmpty()) {
      finishRound(attempt);
    }
  }

  private boolean expectsResponse(Exchange exchange) {
    return failover.isWorthAwaiting(exchange, System.nanoTime());
  }

  private void finishRound(Attempt lastAttempt) {
    cancel();
    listener.handleLastAttempt(lastAttempt);
  }
}
