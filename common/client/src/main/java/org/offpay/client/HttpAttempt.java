package org.offpay.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import okhttp3.Call;
import okhttp3.Connection;
import okhttp3.EventListener;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.Buffer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.protocol.upload.RefusalScope;

/** One call to one gateway. One thread runs it, while another watches its progress. */
final class HttpAttempt<R> extends EventListener implements GatewayFailover.Attempt {
  private static final Pattern DELAY_SECONDS = Pattern.compile("[0-9]{1,6}");
  private static final long READ_LENGTH = 8192;

  /** An attempt gets this much time for each byte, so a response may not trickle below 1 kB/s. */
  private static final long NANOS_PER_BYTE = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long TURN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The steps of an attempt, in order. Those after the first cost the gateway work. */
  private enum Step {
    CONNECT,
    HANDSHAKE,
    REQUEST
  }

  private final URI gateway;
  private final GatewaySelector selector;
  private final GatewayFailover failover;
  private final int gatewayIndex;
  private final List<HttpAttempt<?>> siblings;
  private final ApiCall<R> call;
  private final Call httpCall;
  private final long startNanos = System.nanoTime();
  private final long timeoutNanos;

  private volatile long progressNanos = startNanos;
  private volatile long receivedLength;
  private volatile Step step = Step.CONNECT;
  private volatile boolean hasFailed;
  private volatile boolean hasTimedOut;

  /**
   * @param http must take its event listener from the request's tag
   * @param siblings a thread-safe view of all attempts of the call
   */
  HttpAttempt(
      OkHttpClient http,
      GatewaySelector selector,
      GatewayFailover failover,
      int gatewayIndex,
      ApiCall<R> call,
      List<HttpAttempt<?>> siblings) {
    this.selector = selector;
    this.failover = failover;
    this.gatewayIndex = gatewayIndex;
    this.siblings = siblings;
    gateway = selector.getDirectory().getUrls().get(gatewayIndex);
    this.call = call;
    timeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(
            (long) http.connectTimeoutMillis() + http.readTimeoutMillis());
    httpCall =
        http.newCall(
            new Request.Builder()
                // A reverse proxy may serve the gateway under a path.
                .url(
                    gateway
                        .resolve(stripTrailingSlash(gateway.getRawPath()) + call.target())
                        .toString())
                .headers(Headers.of(call.headers()))
                .method(
                    call.method(),
                    call.method().equals("GET") ? null : RequestBody.create(call.body()))
                .tag(EventListener.class, this)
                .build());
  }

  /** Blocks until the response is complete, or {@link #cancel} is called. */
  R send() throws IOException {
    try (Response response = executeCall()) {
      Buffer body = new Buffer();
      do {
        receivedLength = body.size();
        progressNanos = System.nanoTime();
      } while (response.body().source().read(body, READ_LENGTH) != -1);
      return parseResponse(response, body.readByteArray());
    } catch (IOException e) {
      hasFailed = true;
      throw describeFailure(
          hasTimedOut ? new SocketTimeoutException("the response is too slow") : e);
    } catch (RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  void cancel() {
    httpCall.cancel();
  }

  /** Cancels the attempt if its time is over. */
  void enforceDeadline(long nowNanos) {
    if (nowNanos - startNanos
        > timeoutNanos + (call.body().length + receivedLength) * NANOS_PER_BYTE) {
      hasTimedOut = true;
      cancel();
    }
  }

  @Override
  public int getGatewayIndex() {
    return gatewayIndex;
  }

  @Override
  public @Nullable ApiCall<?> getSentCall() {
    return step == Step.REQUEST ? call : null;
  }

  @Override
  public long getProgressNanos() {
    return progressNanos;
  }

  @Override
  public void connectStart(Call unused, InetSocketAddress address, Proxy proxy) {
    progressNanos = System.nanoTime();
  }

  @Override
  public void secureConnectStart(Call unused) {
    selector.recordRoundTrip(System.nanoTime() - progressNanos);
    startStep(Step.HANDSHAKE);
  }

  @Override
  public void connectionAcquired(Call unused, Connection connection) {
    startStep(Step.REQUEST);
  }

  /**
   * Waits while another attempt has reached {@code next} and is not overdue. On a slow link, where
   * each first attempt is silent for a while, the second thus costs only a TCP connection.
   */
  private void startStep(Step next) {
    progressNanos = System.nanoTime();
    while (!httpCall.isCanceled() && hasSiblingAt(next)) {
      LockSupport.parkNanos(TURN_POLL_NANOS);
      progressNanos = System.nanoTime();
    }
    step = next;
  }

  private boolean hasSiblingAt(Step minStep) {
    return siblings.stream()
        .anyMatch(
            other ->
                other != this
                    && !other.hasFailed
                    && other.step.compareTo(minStep) >= 0
                    && failover.getTimeoutNanos(other, 1, System.nanoTime()) > 0);
  }

  private static String stripTrailingSlash(String path) {
    return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
  }

  /** OkHttp throws unchecked exceptions on some malformed headers, such as a huge Retry-After. */
  private Response executeCall() throws IOException {
    try {
      return httpCall.execute();
    } catch (RuntimeException e) {
      throw new IOException("malformed response: " + e, e);
    }
  }

  private R parseResponse(Response response, byte[] body) throws IOException {
    try {
      return call.parseResponse(response.code(), body);
    } catch (ApiException e) {
      String seconds = response.header("Retry-After");
      throw seconds != null && DELAY_SECONDS.matcher(seconds).matches()
          ? new ApiException(
              e.getProblem(),
              Duration.ofSeconds(Long.parseLong(seconds)),
              RefusalScope.findByHeader(response.header(RefusalScope.HEADER)))
          : e;
    }
  }

  /** Any failure before the request could be sent becomes a {@link ConnectException}. */
  private IOException describeFailure(IOException cause) {
    boolean isUntrusted =
        cause instanceof SSLHandshakeException && cause.getCause() instanceof CertificateException;
    String message =
        "gateway "
            + gateway
            + (isUntrusted ? " has an untrusted TLS certificate: " : ": ")
            + cause.getMessage();
    IOException failure =
        step == Step.REQUEST ? new IOException(message) : new ConnectException(message);
    failure.initCause(cause);
    return failure;
  }
}
