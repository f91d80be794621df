package org.offpay.client;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Parameter;
import org.offpay.api.Problem;

/**
 * One HTTP request and the decoder of its response, independent of any HTTP library. {@link
 * ApiClient} sends it and blocks; an asynchronous HTTP client can send it just as well. Every call
 * is idempotent and may be repeated on any gateway.
 *
 * @param target the path and query, already percent-encoded
 * @param body empty if the request has none
 */
public record ApiCall<R>(
    String method, String target, Map<String, String> headers, byte[] body, Decoder<R> decoder) {
  private static final int OK = 200;

  /** Decodes the body of a successful response. */
  public interface Decoder<R> {
    R decode(byte[] responseBody) throws IOException;

    /** Returns whether {@code result} lacks a part that another gateway may be able to answer. */
    default boolean isPartial(R result) {
      return false;
    }
  }

  /**
   * Returns the result that a response holds.
   *
   * @throws ApiException if the gateway answered with an error
   * @throws IOException if the response is not a gateway's, such as a captive portal's page
   */
  public R parseResponse(int status, byte[] responseBody) throws IOException {
    if (status != OK) {
      throw new ApiException(parseProblem(status, responseBody));
    }
    try {
      return decoder.decode(responseBody);
    } catch (IllegalArgumentException e) {
      throw new IOException("malformed response to " + this + ": " + e.getMessage(), e);
    }
  }

  /** Returns the same request, with {@code mapper} applied to its result. */
  public <T> ApiCall<T> map(Function<R, T> mapper) {
    return new ApiCall<>(
        method, target, headers, body, responseBody -> mapper.apply(decoder.decode(responseBody)));
  }

  /**
   * Returns this write to the bank API with a reason, which the bank records beside the caller's
   * name.
   */
  public ApiCall<R> withReason(String reason) {
    String parameter =
        Parameter.REASON.name()
            + '='
            + CallBuilder.percentEncode(Parameter.REASON.parseValue(reason));
    return new ApiCall<>(
        method, target + (target.contains("?") ? '&' : '?') + parameter, headers, body, decoder);
  }

  ApiCall<R> withHeader(String name, String value) {
    Map<String, String> extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new ApiCall<>(method, target, extended, body, decoder);
  }

  @Override
  public String toString() {
    return method + " " + target;
  }

  private Problem parseProblem(int status, byte[] responseBody) throws IOException {
    String message = this + " returned HTTP status " + status + " without a problem document";
    Problem problem;
    try {
      problem = ApiJson.readResponse(responseBody, Problem.class);
    } catch (IOException e) {
      throw new IOException(message, e);
    }
    if (problem.status() != status || problem.code() == null) {
      throw new IOException(message);
    }
    return problem;
  }
}
