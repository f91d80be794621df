package org.offpay.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.HttpURLConnection;
import java.util.Map;

/**
 * Lets a web wallet that one gateway has served call the others (CORS). Any origin may, because the
 * public API has no cookie or other ambient credential. The bank API has one, the client
 * certificate, so its listener must never get {@link #PREFLIGHT_ROUTE}.
 */
public final class CrossOrigin {
  static final String ANY_PATH = "*";

  private static final ServerResponse PREFLIGHT_RESPONSE =
      new ServerResponse(
          HttpURLConnection.HTTP_OK,
          Map.of(
              "Access-Control-Allow-Headers", "Authorization, *",
              "Access-Control-Max-Age", "86400"),
          new byte[0]);

  /** A listener with this route allows requests from other origins. */
  public static final Route PREFLIGHT_ROUTE =
      new Route(
          "OPTIONS",
          ANY_PATH,
          /* maxBodyBytes= */ 0,
          request -> request.sendResponse(PREFLIGHT_RESPONSE));

  private CrossOrigin() {}

  static void addHeaders(HttpHeaders response) {
    response
        .add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .add(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
  }
}
