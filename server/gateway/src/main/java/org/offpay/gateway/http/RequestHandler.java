package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import org.offpay.api.ApiException;
import org.offpay.api.Problem;
import org.offpay.gateway.budget.WorkClass;

/**
 * Serves the requests of a {@link Route}. Its methods run on an event loop and must not block. They
 * refuse a request by throwing an {@link ApiException}.
 */
public interface RequestHandler {
  /** Returns the share of the byte budget that holds a request until its response. */
  default WorkClass getWorkClass() {
    return WorkClass.READ;
  }

  /** Runs before the body is read, so that a refused caller occupies no buffer. */
  default void checkAccess(ServerRequest request) {}

  /** Returns the least charge of an upload whose body begins with {@code start}. */
  default int estimateMinBytes(ByteBuf start) {
    return 0;
  }

  /** Runs once the body is complete, and must lead to one response. */
  void handleRequest(ServerRequest request);

  /** Takes a complete upload for which the byte budget has no room, before its refusal. */
  default void keepRefusedUpload(byte[] body) {}

  /**
   * Runs when a stopping listener has no room for an upload. From then on, the handler should
   * release the memory of its requests as soon as it can.
   */
  default void prepareStop() {}

  /** Answers each thrown refusal, including the listener's own, such as a body over the limit. */
  default ServerResponse createRefusal(Problem problem) {
    return ServerResponse.ofProblem(problem);
  }
}
