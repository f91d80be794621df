package org.offpay.bench.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.HistoryClock;
import org.offpay.client.ApiCall;
import org.offpay.protocol.upload.RefusalScope;

/**
 * One request on one gateway, or an exchange of datagrams, which has no {@code response}.
 *
 * @param sentMicros when the whole request had been written to the socket, or NEVER
 * @param failure why there is no response; empty if there is one
 */
public record Attempt(
    int gateway,
    long startMicros,
    long sentMicros,
    long endMicros,
    @Nullable Response response,
    String failure) {

  /** The HTTP response to {@code call}; {@code retryAfterSeconds} is 0 if that header is absent. */
  public record Response(
      ApiCall<?> call,
      int status,
      byte[] body,
      int retryAfterSeconds,
      @Nullable RefusalScope scope) {}

  /** Returns whether the gateway lacked capacity or a shard, so that a retry may succeed. */
  boolean isRefused() {
    return response != null
        && (response.status == HttpResponseStatus.TOO_MANY_REQUESTS.code()
            || response.status >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code());
  }

  boolean isSent() {
    return sentMicros != HistoryClock.NEVER;
  }

  String describeResult() {
    String result = response == null ? failure : "HTTP status " + response.status;
    return "gateway " + gateway + ": " + result;
  }
}
