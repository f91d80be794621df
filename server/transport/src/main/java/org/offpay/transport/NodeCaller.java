package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.offpay.cluster.config.Topology;

/** Calls the nodes of a changing topology, over {@link NodeLinks} or a simulated network. */
public interface NodeCaller extends AutoCloseable {
  /** See {@link NodeLink#call(Service, ByteBuf, long)}. An unknown node is {@code UNREACHABLE}. */
  CompletableFuture<byte[]> call(int nodeId, Service service, ByteBuf request, long timeoutMillis);

  /**
   * Calls a node that has no substitute. If the link fails, it repeats the call once a connection
   * is open: through a relay, or after a TLS handshake that took long enough to count as silence.
   */
  default CompletableFuture<byte[]> callWithFallback(
      int nodeId, Service service, byte[] request, long timeoutMillis) {
    Supplier<CompletableFuture<byte[]>> attempt =
        () -> call(nodeId, service, Unpooled.wrappedBuffer(request), timeoutMillis);
    CompletableFuture<byte[]> first = attempt.get();
    return first.exceptionallyCompose(
        error ->
            switch (RpcException.from(error).getReason()) {
              case UNREACHABLE, UNRESPONSIVE ->
                  awaitRoute(nodeId).thenCompose(isOpen -> isOpen ? attempt.get() : first);
              default -> first;
            });
  }

  /**
   * Waits briefly for a connection after a call has failed, and completes with whether the node now
   * answers, directly or through a relay.
   */
  default CompletableFuture<Boolean> awaitRoute(int nodeId) {
    return CompletableFuture.completedFuture(false);
  }

  void updateTopology(Topology topology);

  @Override
  void close();
}
