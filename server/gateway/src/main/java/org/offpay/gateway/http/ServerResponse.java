package org.offpay.gateway.http;

import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Map;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.protocol.request.WalletAuthorization;

/** A complete response. Immutable, so one instance can answer many requests. */
public record ServerResponse(int status, Map<String, String> headers, byte[] body) {
  public static final String JSON_TYPE = "application/json";
  public static final String CONTENT_TYPE = "Content-Type";
  public static final String RETRY_AFTER = "Retry-After";

  private static final String DEFAULT_RETRY_AFTER_SECONDS = "1";

  /** Returns a response with status 200 that no cache may store. */
  public static ServerResponse ofContent(String contentType, byte[] body) {
    return createUncached(HttpURLConnection.HTTP_OK, contentType, body);
  }

  public static ServerResponse ofJson(Object value) {
    return ofContent(JSON_TYPE, ApiJson.write(value));
  }

  public static ServerResponse ofProblem(Problem problem) {
    ServerResponse response =
        createUncached(problem.status(), Problem.MEDIA_TYPE, ApiJson.write(problem));
    if (problem.hasCode(ErrorCode.OVERLOADED) || problem.hasCode(ErrorCode.UNAVAILABLE)) {
      return response.withHeader(RETRY_AFTER, DEFAULT_RETRY_AFTER_SECONDS);
    }
    return problem.status() == ErrorCode.UNAUTHENTICATED.getHttpStatus()
        ? response.withHeader("WWW-Authenticate", WalletAuthorization.SCHEME)
        : response;
  }

  public static ServerResponse ofRedirect(String location) {
    return new ServerResponse(
        HttpURLConnection.HTTP_MOVED_TEMP, Map.of("Location", location), new byte[0]);
  }

  /** Returns a copy in which header {@code name} has {@code value}. */
  public ServerResponse withHeader(String name, String value) {
    Map<String, String> newHeaders = new HashMap<>(headers);
    newHeaders.put(name, value);
    return new ServerResponse(status, newHeaders, body);
  }

  private static ServerResponse createUncached(int status, String contentType, byte[] body) {
    return new ServerResponse(
        status, Map.of(CONTENT_TYPE, contentType, "Cache-Control", "no-store"), body);
  }
}
