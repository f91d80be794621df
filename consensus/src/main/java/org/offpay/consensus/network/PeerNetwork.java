package org.offpay.consensus.network;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.rpc.transport.Service;

/** Requests to other nodes, delivered in order. */
public interface PeerNetwork {
  /** Sends and releases {@code request} without blocking. */
  CompletableFuture<byte[]> call(int nodeId, Service service, ByteBuf request, long timeoutMillis);
}
