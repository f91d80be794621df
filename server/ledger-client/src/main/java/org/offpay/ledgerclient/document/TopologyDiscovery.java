package org.offpay.ledgerclient.document;

import static org.offpay.ledgerclient.document.ClusterDocuments.POLL_INTERVAL_MILLIS;

import io.netty.buffer.ByteBufUtil;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeLink;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;
import org.offpay.transport.Transport;

/**
 * Learns a newer topology from any node, because all replicas of shard 0 may have moved while this
 * process was down or partitioned. Runs on the document thread.
 */
public final class TopologyDiscovery {
  /** Once shard 0 has answered, only a long outage lets another node supply the topology. */
  private static final int MIN_UNANSWERED_POLL_COUNT = 15;

  private record Request(long knownVersion) {}

  private final DocumentWatcher<Topology> watcher;
  private final ShardClient client;
  private final Transport transport;
  private final Map<Integer, Address> peerAddresses;
  private long previousReadCount;
  private int unansweredPollCount = MIN_UNANSWERED_POLL_COUNT;

  /** Also asks the nodes in {@code peerAddresses} that the known topology lacks. */
  public TopologyDiscovery(
      DocumentWatcher<Topology> watcher,
      ShardClient client,
      Transport transport,
      Map<Integer, Address> peerAddresses) {
    this.watcher = watcher;
    this.client = client;
    this.transport = transport;
    this.peerAddresses = peerAddresses;
  }

  /** Returns the handler of {@link Service#TOPOLOGY}. It omits content that the caller has. */
  public static ServiceHandler createService(DocumentWatcher<Topology> watcher) {
    return (caller, payload) -> {
      Request request = Cbor.decode(ByteBufUtil.getBytes(payload), Request.class);
      return CompletableFuture.completedFuture(
          Cbor.encode(watcher.exportDocument(request.knownVersion())));
    };
  }

  /** Asks the nodes unless shard 0 has answered recently. Call it once per poll interval. */
  void pollNodesIfDue() {
    long readCount = watcher.getCompletedReadCount();
    unansweredPollCount = readCount == previousReadCount ? unansweredPollCount + 1 : 0;
    previousReadCount = readCount;
    if (unansweredPollCount < MIN_UNANSWERED_POLL_COUNT) {
      return;
    }
    Versioned<Topology> known = watcher.getCurrent();
    byte[] request = Cbor.encode(new Request(known.version()));
    for (Topology.Node node : known.value().nodes()) {
      client
          .callNode(node.id(), Service.TOPOLOGY, request, POLL_INTERVAL_MILLIS)
          .thenAccept(this::offerResponse);
    }
    peerAddresses.forEach(
        (nodeId, address) -> {
          if (known.value().findNode(nodeId).isEmpty()) {
            NodeLink link = transport.createLink(nodeId, address);
            link.call(Service.TOPOLOGY, request, POLL_INTERVAL_MILLIS)
                .thenAccept(this::offerResponse)
                .whenComplete((unused, error) -> link.close());
          }
        });
  }

  private void offerResponse(byte[] response) {
    watcher.offerDocument(Cbor.decode(response, Document.class));
  }
}
