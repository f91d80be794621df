package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.transport.RpcException.Reason;

/** The links to each node of a changing topology. Thread-safe. */
public final class NodeLinks implements NodeCaller {
  /**
   * A gateway times its round trips on {@code bypass}, where no request delays them. Otherwise that
   * link connects at the first unordered call: behind a backlog, its handshake could outlast an
   * election timeout.
   */
  private record LinkPair(NodeLink ordered, NodeLink bypass, NodeRoute route) {
    NodeLink selectUnorderedLink() {
      if (ordered.isResponsive()) {
        bypass.connectInAdvance();
      }
      return ordered.hasBacklog() ? bypass : ordered;
    }

    void close() {
      route.close();
      bypass.close();
    }
  }

  private final Transport transport;
  private final Map<Integer, Address> peerAddresses;
  private final Supplier<EventLoop> eventLoops;
  private final Map<Integer, LinkPair> links = new ConcurrentHashMap<>();
  private volatile List<Topology.Shard> shards = List.of();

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
    shards = topology.shards();
    Map<Integer, LinkPair> obsoleteLinks = new HashMap<>(links);
    for (Topology.Node node : topology.nodes()) {
      Address address = peerAddresses.getOrDefault(node.id(), node.address());
      LinkPair pair = links.get(node.id());
      if (pair != null && pair.ordered().getAddress().equals(address)) {
        obsoleteLinks.remove(node.id());
      } else {
        links.put(node.id(), createLinks(node.id(), address));
      }
    }
    obsoleteLinks.forEach(links::remove);
    obsoleteLinks.values().forEach(LinkPair::close);
  }

  private LinkPair createLinks(int nodeId, Address address) {
    EventLoop eventLoop = eventLoops.get();
    NodeLink ordered = transport.createLink(nodeId, address, eventLoop);
    NodeLink bypass = transport.createLink(nodeId, address, eventLoop);
    if (transport.getCredentials().getIdentity().role().isGateway()) {
      bypass.startMeasuringRoundTrips();
    }
    return new LinkPair(
        ordered,
        bypass,
        new NodeRoute(
            nodeId, ordered, Scheduler.of(eventLoop), () -> createRelayedLinks(nodeId, eventLoop)));
  }

  /** A leader reaches a majority of its replicas, so one of any majority can relay to it. */
  private List<NodeLink> createRelayedLinks(int nodeId, EventLoop eventLoop) {
    return shards.stream()
        .filter(shard -> shard.replicas().contains(nodeId))
        .flatMap(shard -> shard.replicas().stream())
        .filter(relayId -> relayId != nodeId)
        .distinct()
        .flatMap(relayId -> findAddress(relayId).stream())
        .map(address -> transport.createRelayedLink(nodeId, address, eventLoop))
        .toList();
  }

  /** Returns the address at which this process reaches a node of the topology. */
  public Optional<Address> findAddress(int nodeId) {
    return Optional.ofNullable(links.get(nodeId)).map(pair -> pair.ordered().getAddress());
  }

  @Override
  public CompletableFuture<Boolean> awaitRoute(int nodeId) {
    LinkPair pair = links.get(nodeId);
    return pair == null ? CompletableFuture.completedFuture(false) : pair.route().awaitRoute();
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
    NodeLink link = selectLink.apply(pair);
    // Raft needs its messages in order, and judges its members by their direct links.
    boolean allowsRelay =
        link == pair.ordered() && service != Service.RAFT && service != Service.RECOVERY;
    return allowsRelay
        ? pair.route().call(service, request, timeoutMillis)
        : link.call(service, request, timeoutMillis);
  }

  @Override
  public synchronized void close() {
    links.values().forEach(LinkPair::close);
  }
}
