package org.offpay.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.offpay.rpc.config.Address;
import org.offpay.rpc.config.Topology;
import org.offpay.rpc.transport.RpcException.Reason;

/** One {@link NodeLink} for each node of a changing topology. Thread-safe. */
public final class NodeLinks implements AutoCloseable {
  private final Transport transport;
  private final Map<Integer, Address> peerAddresses;
  private final Supplier<EventLoop> eventLoops;
  private final Map<Integer, NodeLink> links = new ConcurrentHashMap<>();

  /** Spreads the links over the I/O threads. {@code peerAddresses} overrides the topology. */
  public NodeLinks(Transport transport, Topology topology, Map<Integer, Address> peerAddresses) {
    this(transport, topology, peerAddresses, transport::selectEventLoop);
  }

  public NodeLinks(
      Transport transport,
      Topology topology,
      Map<Integer, Address> peerAddresses,
      Supplier<EventLoop> eventLoops) {
    this.transport = transport;
    this.peerAddresses = Map.copyOf(peerAddresses);
    this.eventLoops = eventLoops;
    updateTopology(topology);
  }

  /**
   * Follows added, moved and removed nodes, and applies the revoked certificates to the transport.
   */
  public synchronized void updateTopology(Topology topology) {
    transport.getCredentials().setRevokedCertificates(topology.revokedCertificates());
    Map<Integer, NodeLink> obsoleteLinks = new HashMap<>(links);
    for (Topology.Node node : topology.nodes()) {
      Address address = peerAddresses.getOrDefault(node.id(), node.address());
      NodeLink link = links.get(node.id());
      if (link != null && link.getAddress().equals(address)) {
        obsoleteLinks.remove(node.id());
      } else {
        links.put(node.id(), transport.createLink(node.id(), address, eventLoops.get()));
      }
    }
    obsoleteLinks.forEach(links::remove);
    obsoleteLinks.values().forEach(NodeLink::close);
  }

  public CompletableFuture<byte[]> call(
      int nodeId, Service service, byte[] request, long timeoutMillis) {
    return call(nodeId, service, Unpooled.wrappedBuffer(request), timeoutMillis);
  }

  /** See {@link NodeLink#call(Service, ByteBuf, long)}. An unknown node is {@code UNREACHABLE}. */
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    NodeLink link = links.get(nodeId);
    if (link == null) {
      request.release();
      return CompletableFuture.failedFuture(
          new RpcException(Reason.UNREACHABLE, "the topology has no node " + nodeId));
    }
    return link.call(service, request, timeoutMillis);
  }

  /** Returns whether the network path to {@code nodeId} has recently been saturated. */
  public boolean isCongested(int nodeId) {
    NodeLink link = links.get(nodeId);
    return link != null && link.isCongested();
  }

  @Override
  public synchronized void close() {
    links.values().forEach(NodeLink::close);
  }
}
