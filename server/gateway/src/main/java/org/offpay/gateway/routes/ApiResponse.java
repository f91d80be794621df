package org.offpay.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.Map;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.history.StatementCsv;
import org.offpay.api.history.StatementPage;
import org.offpay.protocol.request.WalletAuthorization;

/** An encoded response. */
record ApiResponse(int status, String contentType, Map<String, String> headers, byte[] body) {
  static final String JSON_TYPE = "application/json";
  static final String CSV_TYPE = "text/csv";
  static final String NEXT_CURSOR_HEADER = "Offpay-Next-Cursor";
  static final String HAS_MORE_HEADER = "Offpay-Has-More";
  static final String TRUNCATED_HEADER = "Offpay-Truncated";
  static final int OK = 200;
  private static final String RETRY_AFTER_SECONDS = "1";

  static ApiResponse ofJson(Object value) {
    return new ApiResponse(OK, JSON_TYPE, Map.of(), ApiJson.write(value));
  }

  static ApiResponse ofCsv(StatementPage page, Currency currency) {
    return new ApiResponse(
        OK,
        CSV_TYPE + "; charset=utf-8",
        Map.of(
            NEXT_CURSOR_HEADER,
            page.nextCursor().toString(),
            HAS_MORE_HEADER,
            String.valueOf(page.hasMore()),
            TRUNCATED_HEADER,
            String.valueOf(page.truncated())),
        (StatementCsv.HEADER + StatementCsv.formatRows(page.entries(), currency)).getBytes(UTF_8));
  }

  static ApiResponse ofProblem(Problem problem) {
    Map<String, String> headers = Map.of();
    if (problem.hasCode(ErrorCode.OVERLOADED) || problem.hasCode(ErrorCode.UNAVAILABLE)) {
      headers = Map.of("Retry-After", RETRY_AFTER_SECONDS);
    } else if (problem.status() == ErrorCode.UNAUTHENTICATED.getHttpStatus()) {
      headers = Map.of("WWW-Authenticate", WalletAuthorization.SCHEME);
    }
    return new ApiResponse(problem.status(), Problem.MEDIA_TYPE, headers, ApiJson.write(problem));
  }

  void writeTo(HttpServerResponse response) {
    if (response.ended() || response.closed()) {
      return;
    }
    response.headers().addAll(headers);
    response
        .setStatusCode(status)
        .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .end(Buffer.buffer(body));
  }
}
