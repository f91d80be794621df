package org.offpay.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;

/** A request that a {@link Route} serves. Its handler may pass it to any thread. */
public final class ServerRequest {
  private static final byte[] NO_BODY = new byte[0];

  private final AcceptedConnection connection;
  private final HttpRequest head;
  private final Router.Match match;
  private byte[] body = NO_BODY;

  ServerRequest(AcceptedConnection connection, HttpRequest head, Router.Match match) {
    this.connection = connection;
    this.head = head;
    this.match = match;
  }

  /** Returns the path and query as the client sent them. */
  public String getTarget() {
    return head.uri();
  }

  public @Nullable String getHeader(CharSequence name) {
    return head.headers().get(name);
  }

  public Map<String, String> getPathParameters() {
    return match.pathParameters();
  }

  /** Returns the values of each query parameter, or throws an {@link ApiException}. */
  public Map<String, List<String>> parseQuery() {
    try {
      return new QueryStringDecoder(head.uri()).parameters();
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the query's percent-encoding is invalid");
    }
  }

  /** Returns the body once, so that a request in progress does not keep it on the heap. */
  public byte[] takeBody() {
    byte[] taken = body;
    body = NO_BODY;
    return taken;
  }

  /** Requires a listener with TLS. */
  public SSLSession getTlsSession() {
    return connection.getTlsSession();
  }

  /** Returns the thread on which the handler runs. */
  public ScheduledExecutorService getEventLoop() {
    return connection.getEventLoop();
  }

  /** Returns false once the client has disconnected or the server has closed the connection. */
  public boolean isConnected() {
    return connection.isOpen();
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
