package org.offpay.bench.http;

import static java.net.HttpURLConnection.HTTP_OK;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.ApiCall;
import org.offpay.client.DatagramExchange;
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
  private final Failover failover;
  private final LoopTimer retryTimer;
  private @Nullable HedgedExchanges https;
  private @Nullable DatagramSync datagrams;
  private int missingTokenCount;

  OperationRun(PhoneSession phone, RetriedRequest operation) {
    this.phone = phone;
    this.operation = operation;
    loop = phone.loop;
    failover = phone.failover;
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
  public void handleLastAttempt(Attempt attempt, int hedgeCount) {
    https = null;
    Response response = attempt.response();
    if (response != null && !attempt.isRefused()) {
      stopDatagrams();
      failover.setGateway(attempt.gateway());
    }
    SyncResponse answer = missingTokenCount > 0 ? SyncOperation.parseResponse(attempt) : null;
    if (answer != null) {
      storeTokens(answer.tokens());
    }
    if (finishOrContinue(attempt, operation.handleAttempt(attempt))) {
      scheduleRetry(
          response == null
              ? failover.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0, hedgeCount)
              : failover.drawDelayMillis(
                  response.status(), findRetryAfterSeconds(attempt, response), hedgeCount));
    }
  }

  /** A retry is never slow, or a request that outlasts the gateway's timeout would never end. */
  private void scheduleRetry(long delayMillis) {
    failover.takeNextGateway();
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
    DatagramExchange exchange = loop.link.createExchange(token, request, failover.getGateway());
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
    https = new HedgedExchanges(phone, operation, this::createCall, this);
    https.startAttempt(failover.getGateway(), isSlow);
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

  private int findRetryAfterSeconds(Attempt attempt, Response response) {
    SyncResponse answer =
        operation instanceof SyncOperation ? SyncOperation.parseResponse(attempt) : null;
    return answer == null ? response.retryAfterSeconds() : answer.retryAfterSeconds();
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
      failover.setGateway(attempt.gateway());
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
        scheduleRetry(failover.drawDelayMillis(HTTP_OK, retryAfterSeconds, 0));
      }
    }
  }
}
