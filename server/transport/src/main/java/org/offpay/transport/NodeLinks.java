package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.transport.RpcException.Reason;

/** The links to each node of a changing topology. Thread-safe. */
public final class NodeLinks implements NodeCaller {
  /** {@code bypass} has no connection until an unordered call finds a backlog on the other link. */
  private record LinkPair(NodeLink ordered, NodeLink bypass) {
    NodeLink selectUnorderedLink() {
      return ordered.hasBacklog() ? bypass : ordered;
    }

    void close() {
      ordered.close();
      bypass.close();
    }
  }

  private final Transport transport;
  private final Map<Integer, Address> peerAddresses;
  private final Supplier<EventLoop> eventLoops;
  private final Map<Integer, LinkPair> links = new ConcurrentHashMap<>();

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
  @Override
  public synchronized void updateTopology(Topology topology) {
    transport.getCredentials().setRevokedCertificates(topology.revokedCertificates());
    Map<Integer, LinkPair> obsoleteLinks = new HashMap<>(links);
    for (Topology.Node node : topology.nodes()) {
      Address address = peerAddresses.getOrDefault(node.id(), node.address());
      LinkPair pair = links.get(node.id());
      if (pair != null && pair.ordered().getAddress().equals(address)) {
        obsoleteLinks.remove(node.id());
      } else {
        EventLoop eventLoop = eventLoops.get();
        links.put(
            node.id(),
            new LinkPair(
                transport.createLink(node.id(), address, eventLoop),
                transport.createLink(node.id(), address, eventLoop)));
      }
    }
    obsoleteLinks.forEach(links::remove);
    obsoleteLinks.values().forEach(LinkPair::close);
  }

  public CompletableFuture<byte[]> call(
      int nodeId, Service service, byte[] request, long timeoutMillis) {
    return call(nodeId, service, Unpooled.wrappedBuffer(request), timeoutMillis);
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return callLink(nodeId, LinkPair::ordered, service, request, timeoutMillis);
  }

  /**
   * Makes a small call that may overtake others. While large requests are outstanding it uses a
   * second connection, so that it does not wait for their transmission.
   */
  public CompletableFuture<byte[]> callUnordered(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return callLink(nodeId, LinkPair::selectUnorderedLink, service, request, timeoutMillis);
  }

  private CompletableFuture<byte[]> callLink(
      int nodeId,
      Function<LinkPair, NodeLink> selectLink,
      Service service,
      ByteBuf request,
      long timeoutMillis) {
    LinkPair pair = links.get(nodeId);
    if (pair == null) {
      request.release();
      return CompletableFuture.failedFuture(
          new RpcException(Reason.UNREACHABLE, "the topology has no node " + nodeId));
    }
    return selectLink.apply(pair).call(service, request, timeoutMillis);
  }

  @Override
  public synchronized void close() {
    links.values().forEach(LinkPair::close);
  }
}
