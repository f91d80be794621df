package org.offpay.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;

/** A request that a {@link Route} serves. Its handler may pass it to any thread. */
public final class ServerRequest {
  private static final byte[] NO_BODY = new byte[0];

  private final AcceptedConnection connection;
  private final HttpRequest head;
  private final RequestTarget target;
  private final Router.Match match;
  private byte[] body = NO_BODY;

  /** Throws if the target is invalid or no route serves the request. */
  ServerRequest(AcceptedConnection connection, HttpRequest head, Router router) {
    this.connection = connection;
    this.head = head;
    target = RequestTarget.parse(head.uri());
    match = router.findRoute(getMethod(), target);
  }

  /** Returns the method as sent, so {@code HEAD} is possible on a route for {@code GET}. */
  public String getMethod() {
    return head.method().name();
  }

  /** Returns the path and query as the client sent them. */
  public String getTarget() {
    return target.originForm();
  }

  /** Joins the values of a repeated header with commas (RFC 9110, section 5.3). */
  public @Nullable String getHeader(CharSequence name) {
    List<String> values = head.headers().getAll(name);
    return switch (values.size()) {
      case 0 -> null;
      case 1 -> values.get(0);
      default -> String.join(", ", values);
    };
  }

  public Map<String, String> getPathParameters() {
    return match.pathParameters();
  }

  /** Returns the values of each query parameter, or throws an {@link ApiException}. */
  public Map<String, List<String>> parseQuery() {
    return target.parseQuery();
  }

  /** Returns the body once, so that a request in progress does not keep it on the heap. */
  public byte[] takeBody() {
    byte[] taken = body;
    body = NO_BODY;
    return taken;
  }

  /**
   * Charges {@code byteCount} in place of the body's length, for a request with a large response.
   * Throws an {@link ApiException} if the budget has no room. Call it on the event loop.
   */
  public void reserveBytes(long byteCount) {
    connection.reserveBytes(byteCount);
  }

  /** Requires a listener with TLS. */
  public SSLSession getTlsSession() {
    return connection.getTlsSession();
  }

  /** Returns the thread on which the handler runs. */
  public ScheduledExecutorService getEventLoop() {
    return connection.getEventLoop();
  }

  /**
   * Returns false once the connection is closed in either direction. A client that has closed only
   * its own direction still reads, so the request needs its response regardless.
   */
  public boolean isConnected() {
    return connection.isInputOpen();
  }

  /** Answers the request, from any thread. It has no effect if the connection has closed. */
  public void sendResponse(ServerResponse response) {
    try {
      getEventLoop().execute(() -> connection.sendResponse(this, response));
    } catch (RejectedExecutionException eventLoopStopped) {
      // The connection was closed with its event loop.
    }
  }

  Route getRoute() {
    return match.route();
  }

  void runHandler(byte[] completeBody) {
    body = completeBody;
    match.route().handler().handleRequest(this);
  }
}
