package org.offpay.gateway.http;

import org.offpay.api.ApiException;
import org.offpay.api.Problem;

/**
 * Serves the requests of a {@link Route}. Its methods run on an event loop and must not block. They
 * refuse a request by throwing an {@link ApiException}.
 */
public interface RequestHandler {
  /** Runs before the body is read, so that a refused caller occupies no buffer. */
  default void checkAccess(ServerRequest request) {}

  /** Runs once the body is complete, and must lead to one response. */
  void handleRequest(ServerRequest request);

  /** Observes each thrown refusal, including the listener's own, such as a body over the limit. */
  default void recordRefusal(Problem problem) {}
}
