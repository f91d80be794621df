package org.offpay.ledgerclient.document;

import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;

/**
 * Sends a node's topology to the nodes that have an older one. A node with an empty or old disk may
 * know no current member of its shards, and so cannot ask for it.
 */
public final class TopologyAnnouncer implements AutoCloseable {
  private static final long INTERVAL_MILLIS = ClusterDocuments.POLL_INTERVAL_MILLIS;

  private final int localNodeId;
  private final ShardClient client;
  private final DocumentWatcher<Topology> watcher;
  private final ScheduledExecutorService executor =
      CriticalThreads.createScheduler("topology-announcer");

  public TopologyAnnouncer(int localNodeId, ShardClient client, DocumentWatcher<Topology> watcher) {
    this.localNodeId = localNodeId;
    this.client = client;
    this.watcher = watcher;
    executor.scheduleWithFixedDelay(
        this::announceTopology, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the handler of {@link Service#TOPOLOGY_OFFER}. The topology is not signed, so it
   * ignores offers once shard 0 has answered.
   */
  public ServiceHandler createService() {
    return (caller, payload) -> {
      if (watcher.getCompletedReadCount() == 0) {
        watcher.offerDocument(Cbor.decode(ByteBufUtil.getBytes(payload), Document.class));
      }
      return CompletableFuture.completedFuture(new byte[0]);
    };
  }

  /** The nodes of shard 0 also cover the nodes without replicas, which a gateway may ask. */
  private void announceTopology() {
    if (watcher.getCurrent().version() == 0) {
      return;
    }
    Topology topology = watcher.getValue();
    topology.getShardsOn(localNodeId).stream()
        .flatMap(
            shard ->
                shard.id() == 0
                    ? topology.nodes().stream().map(Topology.Node::id)
                    : shard.replicas().stream())
        .filter(nodeId -> nodeId != localNodeId)
        .distinct()
        .forEach(nodeId -> client.getNodeStatus(nodeId).thenAccept(this::offerIfOutdated));
  }

  private void offerIfOutdated(NodeStatus node) {
    Document document = watcher.exportDocument(node.topologyVersion());
    if (document.content() != null) {
      client.callNode(
          node.nodeId(), Service.TOPOLOGY_OFFER, Cbor.encode(document), INTERVAL_MILLIS);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
