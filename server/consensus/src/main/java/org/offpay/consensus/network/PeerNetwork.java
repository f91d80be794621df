package org.offpay.consensus.network;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.transport.Service;

/** Requests to other nodes. */
public interface PeerNetwork {
  /** Sends and releases {@code request} without blocking. Such requests are delivered in order. */
  CompletableFuture<byte[]> call(int nodeId, Service service, ByteBuf request, long timeoutMillis);

  /** Like {@link #call}, but {@code request} and other requests may overtake each other. */
  default CompletableFuture<byte[]> callUnordered(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return call(nodeId, service, request, timeoutMillis);
  }
}
