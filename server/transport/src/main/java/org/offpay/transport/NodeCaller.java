package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.config.Topology;

/** Calls the nodes of a changing topology, over {@link NodeLinks} or a simulated network. */
public interface NodeCaller extends AutoCloseable {
  /** See {@link NodeLink#call(Service, ByteBuf, long)}. An unknown node is {@code UNREACHABLE}. */
  CompletableFuture<byte[]> call(int nodeId, Service service, ByteBuf request, long timeoutMillis);

  void updateTopology(Topology topology);

  @Override
  void close();
}
