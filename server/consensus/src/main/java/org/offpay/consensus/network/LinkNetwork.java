package org.offpay.consensus.network;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.Service;

/** Sends requests over a node's TLS links. */
public record LinkNetwork(NodeLinks links) implements PeerNetwork {
  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return links.call(nodeId, service, request, timeoutMillis);
  }

  @Override
  public CompletableFuture<byte[]> callUnordered(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return links.callUnordered(nodeId, service, request, timeoutMillis);
  }
}
