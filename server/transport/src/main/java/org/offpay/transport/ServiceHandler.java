package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.tls.Identity;

/** The server side of a {@link Service}. */
@FunctionalInterface
public interface ServiceHandler {
  /**
   * Starts one call. It runs on an I/O thread, in the order in which the connection's calls were
   * made, and must not block. A failure reaches the caller as an {@link RpcException}.
   *
   * @param request valid only until this method returns; the transport releases it
   * @return the response, which any thread may complete; responses are sent in completion order
   */
  CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf request);
}
