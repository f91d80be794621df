package org.offpay.client;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import okhttp3.ConnectionPool;
import okhttp3.EventListener;
import okhttp3.OkHttpClient;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.protocol.upload.RefusalScope;

/**
 * Sends calls to one listener of a cluster's gateways, and blocks. It stays with one gateway until
 * that fails, is silent or leaves a packet undecided, then tries others, as {@link GatewayFailover}
 * prescribes. Safe for concurrent use.
 */
public final class ApiClient implements Closeable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_IDLE_CONNECTIONS = 64;
  private static final long IDLE_CONNECTION_SECONDS = 20;

  record Reply<R>(R result, int gatewayIndex) {}

  private final OkHttpClient http;
  private final GatewaySelector selector;
  private final Duration retryTimeout;

  /** Creates a client that tries each of {@code gateways} at most once, and never waits. */
  public ApiClient(List<URI> gateways, ClientTls tls) {
    this(createHttpClient(tls), createSelector(new GatewayDirectory(gateways)), Duration.ZERO);
  }

  private ApiClient(OkHttpClient http, GatewaySelector selector, Duration retryTimeout) {
    this.http = http;
    this.selector = selector;
    this.retryTimeout = retryTimeout;
  }

  /** Returns a client on the same connections that retries, with backoff, for {@code timeout}. */
  public ApiClient withRetryTimeout(Duration timeout) {
    return new ApiClient(http, selector, timeout);
  }

  /**
   * Returns a client on the same connections that waits {@code timeout} on a silent gateway. A
   * whole attempt may take 5 s longer, plus a second for each kilobyte.
   */
  public ApiClient withResponseTimeout(Duration timeout) {
    return new ApiClient(
        http.newBuilder().readTimeout(timeout).writeTimeout(timeout).build(),
        selector,
        retryTimeout);
  }

  /** Returns a client on the same connections that starts at a random gateway, to spread load. */
  public ApiClient withRandomGateway() {
    return new ApiClient(http, createSelector(selector.getDirectory()), retryTimeout);
  }

  /**
   * Sends {@code call} and returns its result.
   *
   * @throws ApiException if the bank refused the call, or the last attempt found it unavailable and
   *     the delay before another exceeds the retry timeout
   * @throws IOException if the last attempt got no answer; the call may have taken effect
   */
  public <R> R execute(ApiCall<R> call) throws IOException {
    return send(call).result();
  }

  /** Like {@link #execute}, but also tells which gateway answered. */
  <R> Reply<R> send(ApiCall<R> call) throws IOException {
    long startNanos = System.nanoTime();
    GatewayFailover failover = new GatewayFailover(selector, ThreadLocalRandom.current());
    while (true) {
      HedgedCall<R> hedged = new HedgedCall<>(index -> http, selector, failover, call);
      try {
        R result = hedged.execute();
        // A gateway that is cut off from a shard still answers an upload with status 200.
        boolean isPartial = call.decoder().isPartial(result);
        failover.recordAnswer(hedged.getFinishedIndex(), isPartial, System.nanoTime());
        if (isPartial) {
          leaveBalancedGateway();
        }
        return new Reply<>(result, hedged.getFinishedIndex());
      } catch (IOException e) {
        long delayMillis =
            failover.finishRound(
                hedged.getFinishedIndex(),
                RetrySchedule.NO_RESPONSE,
                /* retryAfterMillis= */ 0,
                /* scope= */ null,
                System.nanoTime());
        if (!waitForRetry(delayMillis, startNanos)) {
          throw e;
        }
      } catch (ApiException e) {
        // An open write waits for other writes, which can take days.
        if (!e.isRetryable() || e.hasCode(ErrorCode.WRITE_OPEN)) {
          selector.recordAnswer(hedged.getFinishedIndex());
          throw e;
        }
        if (e.getScope() == RefusalScope.GATEWAY || !e.hasCode(ErrorCode.OVERLOADED)) {
          leaveBalancedGateway();
        }
        long delayMillis =
            failover.finishRound(
                hedged.getFinishedIndex(),
                e.getProblem().status(),
                e.getRetryAfter().toMillis(),
                e.getScope(),
                System.nanoTime());
        if (!waitForRetry(delayMillis, startNanos)) {
          throw e;
        }
      }
    }
  }

  /** Closes the idle connections. */
  @Override
  public void close() {
    http.connectionPool().evictAll();
  }

  GatewaySelector getSelector() {
    return selector;
  }

  /** Waits as after status 429, or returns false at once if that would pass the retry timeout. */
  boolean waitForCapacity(Duration retryAfter, long startNanos) throws InterruptedIOException {
    return waitForRetry(
        new RetrySchedule(selector.getGatewayCount(), ThreadLocalRandom.current())
            .drawDelayMillis(ErrorCode.OVERLOADED.getHttpStatus(), retryAfter.toMillis()),
        startNanos);
  }

  /** A lone URL may be a load balancer's, which chooses a gateway for each new connection. */
  private void leaveBalancedGateway() {
    if (selector.getDirectory().getUrls().stream().distinct().count() == 1) {
      http.connectionPool().evictAll();
    }
  }

  private static GatewaySelector createSelector(GatewayDirectory directory) {
    Random random = new Random();
    return new GatewaySelector(directory, random.nextInt(directory.getUrls().size()), random);
  }

  private static OkHttpClient createHttpClient(ClientTls tls) {
    return new OkHttpClient.Builder()
        .sslSocketFactory(tls.context().getSocketFactory(), tls.trustManager())
        .connectionPool(
            new ConnectionPool(MAX_IDLE_CONNECTIONS, IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS))
        .eventListenerFactory(call -> requireNonNull(call.request().tag(EventListener.class)))
        .followRedirects(false)
        .connectTimeout(CONNECT_TIMEOUT)
        .readTimeout(DEFAULT_RESPONSE_TIMEOUT)
        .writeTimeout(DEFAULT_RESPONSE_TIMEOUT)
        .build();
  }

  /** Returns false, without waiting, if the delay would end after the retry timeout. */
  private boolean waitForRetry(long delayMillis, long startNanos) throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw ClientThreads.reportInterruption();
    }
    Duration remaining = retryTimeout.minusNanos(System.nanoTime() - startNanos);
    if (delayMillis > Math.max(0, remaining.toMillis())) {
      return false;
    }
    try {
      Thread.sleep(delayMillis);
      return true;
    } catch (InterruptedException e) {
      throw ClientThreads.reportInterruption();
    }
  }
}
