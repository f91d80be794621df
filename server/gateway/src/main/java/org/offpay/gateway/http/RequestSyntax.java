package org.offpay.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.Validation;

/** The rules of RFC 9112 for a request message. A violation ends the connection. */
final class RequestSyntax {
  private static final Pattern HOST =
      Pattern.compile("(\\[[\\w:.%~-]+]|[\\w.%~!$&'()*+,;=-]*)(:\\d*)?");

  private RequestSyntax() {}

  static @Nullable Problem findViolation(HttpObject message) {
    Throwable error = message.decoderResult().cause();
    if (error != null) {
      return createProblem(
          selectErrorCode(message, error),
          Validation.abbreviate(String.valueOf(error.getMessage())));
    }
    return message instanceof HttpRequest head ? findHeadViolation(head) : null;
  }

  private static ErrorCode selectErrorCode(HttpObject message, Throwable error) {
    if (error instanceof TooLongHttpHeaderException) {
      return ErrorCode.HEADERS_TOO_LARGE;
    }
    return error instanceof TooLongHttpLineException && message instanceof HttpRequest
        ? ErrorCode.URI_TOO_LONG
        : ErrorCode.INVALID_REQUEST;
  }

  private static @Nullable Problem findHeadViolation(HttpRequest head) {
    if (head.protocolVersion().majorVersion() != 1) {
      return createProblem(
          ErrorCode.HTTP_VERSION_NOT_SUPPORTED, "the version is " + head.protocolVersion());
    }
    List<String> hosts = head.headers().getAll(HttpHeaderNames.HOST);
    boolean isHostValid =
        hosts.isEmpty()
            ? head.protocolVersion().minorVersion() == 0
            : hosts.size() == 1 && HOST.matcher(hosts.get(0)).matches();
    if (!isHostValid) {
      return createProblem(
          ErrorCode.INVALID_REQUEST,
          "expected one valid Host header, but got " + Validation.abbreviate(hosts.toString()));
    }
    String codings = String.join(", ", head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING));
    return codings.isEmpty() || codings.equalsIgnoreCase("chunked")
        ? null
        : createProblem(
            ErrorCode.NOT_IMPLEMENTED,
            "Transfer-Encoding must be 'chunked', not '" + Validation.abbreviate(codings) + "'");
  }

  private static Problem createProblem(ErrorCode code, String cause) {
    return Problem.of(code, "malformed HTTP request: " + cause);
  }
}
