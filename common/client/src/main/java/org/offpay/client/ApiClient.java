package org.offpay.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import okhttp3.ConnectionPool;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;

/**
 * Sends calls to one listener of a cluster's gateways, and blocks. It stays with one gateway until
 * that fails, then tries the others in turn, as {@link RetrySchedule} prescribes. Safe for
 * concurrent use.
 */
public final class ApiClient implements Closeable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_IDLE_CONNECTIONS = 64;
  private static final long IDLE_CONNECTION_SECONDS = 20;
  private static final Pattern DELAY_SECONDS = Pattern.compile("[0-9]{1,6}");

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

  /** Returns a client on the same connections that waits {@code timeout} on a silent gateway. */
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
    for (int index = preferredIndex; ; index = (index + 1) % gateways.size()) {
      try {
        R result = send(gateways.get(index), call);
        preferredIndex = index;
        return result;
      } catch (IOException e) {
        if (!waitForRetry(schedule.drawDelayMillis(RetrySchedule.NO_RESPONSE, 0), startNanos)) {
          throw e;
        }
      } catch (ApiException e) {
        // An open write waits for other writes, which can take days.
        if (!e.isRetryable() || e.hasCode(ErrorCode.WRITE_OPEN)) {
          throw e;
        }
        preferredIndex = (index + 1) % gateways.size();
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

  private <R> R send(URI gateway, ApiCall<R> call) throws IOException {
    Request request =
        new Request.Builder()
            .url(gateway.resolve(call.target()).toString())
            .headers(Headers.of(call.headers()))
            .method(
                call.method(), call.method().equals("GET") ? null : RequestBody.create(call.body()))
            .build();
    try (Response response = http.newCall(request).execute()) {
      return parseResponse(call, response);
    } catch (IOException e) {
      boolean isUntrusted =
          e instanceof SSLHandshakeException && e.getCause() instanceof CertificateException;
      throw new IOException(
          "gateway "
              + gateway
              + (isUntrusted ? " has an untrusted TLS certificate: " : ": ")
              + e.getMessage(),
          e);
    }
  }

  private static <R> R parseResponse(ApiCall<R> call, Response response) throws IOException {
    try {
      return call.parseResponse(response.code(), response.body().bytes());
    } catch (ApiException e) {
      String seconds = response.header("Retry-After");
      throw seconds != null && DELAY_SECONDS.matcher(seconds).matches()
          ? new ApiException(e.getProblem(), Duration.ofSeconds(Long.parseLong(seconds)))
          : e;
    }
  }

  private static OkHttpClient createHttpClient(ClientTls tls) {
    return new OkHttpClient.Builder()
        .sslSocketFactory(tls.context().getSocketFactory(), tls.trustManager())
        .connectionPool(
            new ConnectionPool(MAX_IDLE_CONNECTIONS, IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS))
        .followRedirects(false)
        .connectTimeout(CONNECT_TIMEOUT)
        .readTimeout(DEFAULT_RESPONSE_TIMEOUT)
        .writeTimeout(DEFAULT_RESPONSE_TIMEOUT)
        .build();
  }

  /** Returns false, without waiting, if the delay would end after the retry timeout. */
  private boolean waitForRetry(long delayMillis, long startNanos) throws InterruptedIOException {
    Duration remaining = retryTimeout.minusNanos(System.nanoTime() - startNanos);
    if (delayMillis > Math.max(0, remaining.toMillis())) {
      return false;
    }
    try {
      Thread.sleep(delayMillis);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to retry");
    }
  }
}
