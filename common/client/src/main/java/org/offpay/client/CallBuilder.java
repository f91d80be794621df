package org.offpay.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Endpoint;
import org.offpay.api.Parameter;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.Consistency;

/** Builds the {@link ApiCall} of an endpoint. */
final class CallBuilder<Q, R> {
  private static final Map<String, String> JSON_HEADERS =
      Map.of("Content-Type", "application/json");

  private final Endpoint<Q, R> endpoint;
  private final StringBuilder query = new StringBuilder();
  private String path;

  private CallBuilder(Endpoint<Q, R> endpoint) {
    this.endpoint = endpoint;
    this.path = endpoint.path();
  }

  static <Q, R> CallBuilder<Q, R> of(Endpoint<Q, R> endpoint) {
    return new CallBuilder<>(endpoint);
  }

  /** Sets a path or query parameter, unless {@code value} is null. */
  <T> CallBuilder<Q, R> with(Parameter<T> parameter, @Nullable T value) {
    if (value == null) {
      return this;
    }
    String encoded = percentEncode(value.toString());
    if (endpoint.isInPath(parameter)) {
      path = path.replace("{" + parameter.name() + "}", encoded);
    } else {
      query
          .append(query.length() == 0 ? '?' : '&')
          .append(parameter.name())
          .append('=')
          .append(encoded);
    }
    return this;
  }

  /** Sets the parameters of a statement or feed page. */
  CallBuilder<Q, R> withPage(@Nullable Cursor cursor, @Nullable Cursor until, long limit) {
    return with(Parameter.CURSOR, cursor).with(Parameter.UNTIL, until).with(Parameter.LIMIT, limit);
  }

  /** Omits the default values, so that a gateway of an earlier release accepts a plain query. */
  CallBuilder<Q, R> withStatementQuery(StatementQuery statement) {
    return withPage(statement.cursor(), statement.until(), statement.limit())
        .with(Parameter.FROM_MILLIS, statement.fromMillis())
        .with(Parameter.TO_MILLIS, statement.toMillis())
        .with(
            Parameter.ORDER,
            statement.order() == StatementOrder.OLDEST_FIRST ? null : statement.order())
        .with(Parameter.DEVICE_ID, statement.device())
        .with(Parameter.PAYMENT_ID, statement.paymentIdPrefix())
        .with(
            Parameter.CONSISTENCY,
            statement.consistency() == Consistency.STRONG ? null : statement.consistency())
        .with(Parameter.SIGNED_PAYMENTS, statement.hasSignedPayments() ? true : null);
  }

  ApiCall<R> build() {
    return createCall(Map.of(), new byte[0]);
  }

  ApiCall<R> build(Q body) {
    return createCall(JSON_HEADERS, ApiJson.write(body));
  }

  private ApiCall<R> createCall(Map<String, String> headers, byte[] body) {
    Class<R> responseType = endpoint.responseType();
    return new ApiCall<>(
        endpoint.method(),
        path + query,
        headers,
        body,
        response -> ApiJson.readResponse(response, responseType));
  }

  @SuppressWarnings("JdkObsolete") // Android has the Charset overload only from API level 33.
  static String percentEncode(String text) {
    try {
      return URLEncoder.encode(text, "UTF-8").replace("+", "%20");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
