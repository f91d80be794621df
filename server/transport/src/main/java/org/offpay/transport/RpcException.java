package org.offpay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** A call got no answer. It may still have taken effect, so this is never a decision. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why there is no answer. The names are part of the wire format. */
  public enum Reason {
    /** The connection was refused or lost, or the node does not offer the service yet. */
    UNREACHABLE,
    /** The node answers no pings: it is paused or cut off. */
    UNRESPONSIVE,
    TIMEOUT,
    /** A bounded queue, local or remote, is full. */
    OVERLOADED,
    /** The caller's role may not make this call. */
    FORBIDDEN,
    /** The request was invalid, or its handler failed. */
    FAILED
  }

  private final Reason reason;

  public RpcException(Reason reason, String message) {
    // No stack trace: an outage fails many calls at once, all from the same event loop.
    super(message, null, false, false);
    this.reason = reason;
  }

  /**
   * Returns the {@code RpcException} in {@code error}, or a {@code FAILED} one that describes it.
   */
  public static RpcException from(Throwable error) {
    Throwable cause = Futures.unwrapError(error);
    return cause instanceof RpcException rpcError
        ? rpcError
        : new RpcException(Reason.FAILED, cause.toString());
  }

  public Reason getReason() {
    return reason;
  }

  byte[] encode() {
    return (reason.name() + " " + getMessage()).getBytes(UTF_8);
  }

  static RpcException decode(ByteBuf payload) {
    String[] parts = payload.toString(UTF_8).split(" ", 2);
    return new RpcException(Reason.valueOf(parts[0]), parts[1]);
  }
}
