package org.offpay.api;

import java.util.List;
import org.offpay.api.bank.LookupBatch;

/**
 * One operation of an API. Clients, the gateway's routes and the OpenAPI document all derive from
 * it.
 *
 * @param <Q> the JSON request body, or {@code Void} for none
 * @param <R> the JSON response body, or {@code String} for CSV
 * @param path a template such as {@code /v1/wallets/{wallet}/balance}
 * @param parameters those that {@code path} does not name are query parameters
 */
public record Endpoint<Q, R>(
    String operationId,
    Access access,
    String method,
    String path,
    Class<Q> requestType,
    Class<R> responseType,
    String summary,
    List<Parameter<?>> parameters) {
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final int MAX_LARGE_BODY_BYTES = 8 << 20;

  /** Returns whether {@code parameter} is a segment of the path. */
  public boolean isInPath(Parameter<?> parameter) {
    return path.contains("{" + parameter.name() + "}");
  }

  public boolean hasRequestBody() {
    return requestType != Void.class;
  }

  public boolean hasCsvResponse() {
    return responseType == String.class;
  }

  /** Returns the size above which a request body is refused. */
  public int getMaxBodyBytes() {
    boolean mayBeLarge = access.isBankWrite() || requestType == LookupBatch.class;
    return mayBeLarge ? MAX_LARGE_BODY_BYTES : MAX_BODY_BYTES;
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
