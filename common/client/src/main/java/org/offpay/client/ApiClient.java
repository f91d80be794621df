package org.offpay.client;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import okhttp3.ConnectionPool;
import okhttp3.EventListener;
import okhttp3.OkHttpClient;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;

/**
 * Sends calls to one listener of a cluster's gateways, and blocks. It stays with one gateway until
 * that fails, is silent or leaves a packet undecided, then tries the others in turn, as {@link
 * RetrySchedule} prescribes. Safe for concurrent use.
 */
public final class ApiClient implements Closeable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_IDLE_CONNECTIONS = 64;
  private static final long IDLE_CONNECTION_SECONDS = 20;

  private final OkHttpClient http;
  private final List<URI> gateways;
  private final Duration retryTimeout;
  private volatile int preferredIndex;

  /** Creates a client that tries each of {@code gateways} at most once, and never waits. */
  public ApiClient(List<URI> gateways, ClientTls tls) {
    this(createHttpClient(tls), gateways, Duration.ZERO);
  }

  private ApiClient(OkHttpClient http, List<URI> gateways, Duration retryTimeout) {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways must not be empty");
    }
    this.http = http;
    this.gateways = new ArrayList<>(gateways);
    this.retryTimeout = retryTimeout;
    this.preferredIndex = ThreadLocalRandom.current().nextInt(gateways.size());
  }

  /** Returns a client on the same connections that retries, with backoff, for {@code timeout}. */
  public ApiClient withRetryTimeout(Duration timeout) {
    return new ApiClient(http, gateways, timeout);
  }

  /**
   * Returns a client on the same connections that waits {@code timeout} on a silent gateway. A
   * whole attempt may take 5 s longer, plus a second for each kilobyte.
   */
  public ApiClient withResponseTimeout(Duration timeout) {
    return new ApiClient(
        http.newBuilder().readTimeout(timeout).writeTimeout(timeout).build(),
        gateways,
        retryTimeout);
  }

  /** Returns a client on the same connections that starts at a random gateway, to spread load. */
  public ApiClient withRandomGateway() {
    return new ApiClient(http, gateways, retryTimeout);
  }

  /**
   * Sends {@code call} and returns its result.
   *
   * @throws ApiException if the bank refused the call, or the last attempt found it unavailable and
   *     the delay before another exceeds the retry timeout
   * @throws IOException if the last attempt got no answer; the call may have taken effect
   */
  public <R> R execute(ApiCall<R> call) throws IOException {
    long startNanos = System.nanoTime();
    RetrySchedule schedule = new RetrySchedule(gateways.size(), ThreadLocalRandom.current());
    for (int nextIndex = preferredIndex; ; ) {
      int firstIndex = nextIndex;
      HedgedCall<R> hedged =
          new HedgedCall<>(
              (offset, siblings) ->
                  new HttpAttempt<>(
                      http, gateways.get(wrapIndex(firstIndex + offset)), call, siblings),
              gateways.size());
      try {
        R result = hedged.execute();
        // A gateway that is cut off from a shard still answers an upload with status 200.
        boolean isPartial = call.decoder().isPartial(result);
        preferredIndex = wrapIndex(firstIndex + hedged.getFinishedIndex() + (isPartial ? 1 : 0));
        return result;
      } catch (IOException e) {
        nextIndex = wrapIndex(firstIndex + hedged.getAttemptCount());
        schedule.recordHedges(hedged.getAttemptCount() - 1);
        if (!waitForRetry(schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0), startNanos)) {
          throw e;
        }
      } catch (ApiException e) {
        // An open write waits for other writes, which can take days.
        boolean isFinal = !e.isRetryable() || e.hasCode(ErrorCode.WRITE_OPEN);
        preferredIndex = wrapIndex(firstIndex + hedged.getFinishedIndex() + (isFinal ? 0 : 1));
        if (isFinal) {
          throw e;
        }
        nextIndex = wrapIndex(firstIndex + hedged.getAttemptCount());
        schedule.recordHedges(hedged.getAttemptCount() - 1);
        long delayMillis =
            schedule.drawDelayMillis(e.getProblem().status(), e.getRetryAfter().toMillis());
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

  int getPreferredIndex() {
    return preferredIndex;
  }

  void setPreferredIndex(int index) {
    preferredIndex = index;
  }

  List<URI> getGateways() {
    return gateways;
  }

  /** Waits as after status 429, or returns false at once if that would pass the retry timeout. */
  boolean waitForCapacity(Duration retryAfter, long startNanos) throws InterruptedIOException {
    return waitForRetry(
        new RetrySchedule(gateways.size(), ThreadLocalRandom.current())
            .drawDelayMillis(ErrorCode.OVERLOADED.getHttpStatus(), retryAfter.toMillis()),
        startNanos);
  }

  private int wrapIndex(int index) {
    return index % gateways.size();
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
