package org.offpay.bench.http;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.ApiCall;
import org.offpay.client.DatagramExchange;
import org.offpay.client.GatewayFailover;
import org.offpay.client.PublicCalls;
import org.offpay.client.RetrySchedule;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.UploadResult;

/**
 * One phone's operation from its first attempt to its end. It chooses the transport as the shipped
 * client's {@code SyncCall} does. What a synchronization leaves undecided or refused is sent in a
 * new one, with a new token. Confined to one event loop.
 */
final class OperationRun implements HedgedExchanges.Listener {
  /** How long datagrams continue after the HTTPS request beside them has failed. */
  private static final long REPETITION_TIMEOUT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(2 * DatagramExchange.FIRST_TIMEOUT_NANOS);

  private final RetryLoop loop;
  private final RetriedRequest operation;
  private final PhoneSession phone;
  private final GatewayFailover failover;
  private final LoopTimer retryTimer;
  private @Nullable HedgedExchanges https;
  private @Nullable DatagramSync datagrams;
  private int missingTokenCount;

  OperationRun(PhoneSession phone, RetriedRequest operation) {
    this.phone = phone;
    this.operation = operation;
    loop = phone.loop;
    failover = new GatewayFailover(phone.selector, ThreadLocalRandom.current());
    retryTimer = new LoopTimer(loop.eventLoop);
  }

  void startSynchronization(boolean isSlow) {
    if (phone.usesDatagrams && operation instanceof SyncOperation sync && sync.prefersDatagrams()) {
      startDatagrams(sync);
    } else {
      startHttps(isSlow);
    }
  }

  @Override
  public void handleLostAttempt(Attempt attempt, boolean hasFailed) {
    operation.handleAttempt(attempt);
    if (hasFailed) {
      loop.activity.recordAttempt(attempt, /* isComplete= */ false);
    }
  }

  @Override
  public void handleLastAttempt(Attempt attempt) {
    https = null;
    Response response = attempt.response();
    if (response != null && !attempt.isRefused()) {
      stopDatagrams();
      phone.selector.recordAnswer(attempt.gateway());
    }
    SyncResponse answer =
        operation instanceof SyncOperation ? SyncOperation.parseResponse(attempt) : null;
    long nowNanos = System.nanoTime();
    int waitSeconds = 0;
    if (answer != null) {
      storeTokens(answer.tokens());
      waitSeconds = phone.selector.recordResponse(attempt.gateway(), answer, nowNanos);
    }
    if (!finishOrContinue(attempt, operation.handleAttempt(attempt))) {
      return;
    }
    if (answer != null) {
      scheduleRetry(
          failover.finishAnsweredRound(
              attempt.gateway(), waitSeconds, answer.retryAfterSeconds() > 0, nowNanos));
    } else if (response == null) {
      scheduleRetry(
          failover.finishRound(attempt.gateway(), RetrySchedule.NO_RESPONSE, 0, null, nowNanos));
    } else {
      scheduleRetry(
          failover.finishRound(
              attempt.gateway(),
              response.status(),
              TimeUnit.SECONDS.toMillis(response.retryAfterSeconds()),
              response.scope(),
              nowNanos));
    }
  }

  /** A retry is never slow, or a request that outlasts the gateway's timeout would never end. */
  private void scheduleRetry(long delayMillis) {
    if (delayMillis == 0) {
      retryTimer.schedule(0, TimeUnit.MILLISECONDS, () -> startHttps(/* isSlow= */ false));
      return;
    }
    retryTimer.schedule(
        datagrams == null ? delayMillis : Math.max(delayMillis, REPETITION_TIMEOUT_MILLIS),
        TimeUnit.MILLISECONDS,
        () -> {
          stopDatagrams();
          startSynchronization(/* isSlow= */ false);
        });
  }

  private void startDatagrams(SyncOperation sync) {
    DatagramToken token = loop.link.tokens.poll();
    if (token == null) {
      missingTokenCount = SyncRequest.MAX_TOKEN_COUNT;
      startFallback();
      return;
    }
    SyncRequest request =
        sync.createRequest(token, Math.min(missingTokenCount + 1, SyncRequest.MAX_TOKEN_COUNT));

    missingTokenCount = request.tokenCount();
    DatagramExchange exchange = loop.link.createExchange(token, request, phone.selector);
    datagrams =
        new DatagramSync(
            loop.eventLoop,
            loop.link,
            loop.activity,
            exchange,
            request.packets().size(),
            new DatagramListener(sync));
    datagrams.advanceExchange();
  }

  private void startFallback() {
    loop.activity.recordFallback();
    startHttps(/* isSlow= */ false);
  }

  private void startHttps(boolean isSlow) {
    https = new HedgedExchanges(phone, failover, operation, this::createCall, this);
    https.startAttempt(isSlow);
  }

  private ApiCall<?> createCall() {
    return operation instanceof SyncOperation sync
        ? PublicCalls.synchronize(sync.createRequest(null, missingTokenCount))
        : operation.createCall();
  }

  /** Records an attempt, and returns whether another must follow. */
  private boolean finishOrContinue(Attempt attempt, boolean isComplete) {
    loop.activity.recordAttempt(attempt, isComplete);
    if (!isComplete && loop.activity.isStalled()) {
      stopDatagrams();
      operation.abandon(attempt);
      loop.activity.recordAbandonment();
      return false;
    }
    return !isComplete;
  }

  private void storeTokens(List<DatagramToken> tokens) {
    loop.link.tokens.addAll(tokens);
    missingTokenCount = Math.max(0, missingTokenCount - tokens.size());
  }

  private void stopDatagrams() {
    if (datagrams != null) {
      datagrams.stop();
      datagrams = null;
    }
  }

  private final class DatagramListener implements DatagramSync.Listener {
    private final SyncOperation sync;
    private boolean isRacingHttps;
    private boolean isSectionRefused;

    DatagramListener(SyncOperation sync) {
      this.sync = sync;
    }

    @Override
    public void handleSend(int gateway) {
      sync.handleSend(gateway);
    }

    @Override
    public void handleSilence() {
      isRacingHttps = true;
      startFallback();
    }

    @Override
    public void handleAnswer(DatagramExchange.Answer answer, Attempt attempt) {
      isRacingHttps = false;
      retryTimer.cancel();
      if (https != null) {
        https.cancel();
        https = null;
      }
      SyncResponse response = answer.response();
      if (!response.results().stream().allMatch(UploadResult.Decided.class::isInstance)) {
        loop.activity.recordAttempt(attempt, /* isComplete= */ false);
      }
      isSectionRefused |= response.refusal() != null;
      storeTokens(answer.newTokens());
      loop.activity.recordDatagramResults(
          sync.handleAnswer(answer, attempt), response.balance() == null ? 0 : 1);
    }

    @Override
    public void handleEnd(Attempt attempt, int retryAfterSeconds) {
      datagrams = null;
      if (isRacingHttps || !finishOrContinue(attempt, sync.finishDatagrams(attempt))) {
        return;
      }
      if (retryAfterSeconds == 0 && (!attempt.isSent() || isSectionRefused)) {
        startFallback();
      } else {
        scheduleRetry(
            failover.finishAnsweredRound(
                attempt.gateway(), retryAfterSeconds, retryAfterSeconds > 0, System.nanoTime()));
      }
    }
  }
}
