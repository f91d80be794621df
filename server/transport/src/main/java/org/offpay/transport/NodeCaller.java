package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.config.Topology;

/** Calls the nodes of a changing topology, over {@link NodeLinks} or a simulated network. */
public interface NodeCaller extends AutoCloseable {
  /** See {@link NodeLink#call(Service, ByteBuf, long)}. An unknown node is {@code UNREACHABLE}. */
  CompletableFuture<byte[]> call(int nodeId, Service service, ByteBuf request, long timeoutMillis);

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
