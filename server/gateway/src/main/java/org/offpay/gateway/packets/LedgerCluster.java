package org.offpay.gateway.packets;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.protocol.PacketDigest;
import org.offpay.transport.Service;

/** The packet path's view of the real cluster. */
public final class LedgerCluster implements Cluster {
  /** A lookup costs far less than the message that carries it, so few nodes hold the cache. */
  private static final int NODES_PER_CACHE_NODE = 4;

  private static final int MIN_CACHE_NODE_COUNT = 3;

  private final LedgerClient ledger;
  private final DocumentWatcher<OnlineKeys> keyWatcher;

  public LedgerCluster(LedgerClient ledger, DocumentWatcher<OnlineKeys> keyWatcher) {
    this.ledger = ledger;
    this.keyWatcher = keyWatcher;
  }

  @Override
  public OnlineKeys getKeys() {
    return keyWatcher.getValue();
  }

  @Override
  public boolean hasShard(int shard) {
    return shard < ledger.getTopology().shards().size();
  }

  @Override
  public CompletableFuture<?> confirmDocuments() {
    return CompletableFuture.allOf(keyWatcher.refresh(), ledger.getTopologyWatcher().refresh());
  }

  @Override
  public int selectCacheNode(PacketDigest digest) {
    List<Topology.Node> nodes = ledger.getTopology().nodes();
    int cacheNodeCount =
        Math.max(Math.min(MIN_CACHE_NODE_COUNT, nodes.size()), nodes.size() / NODES_PER_CACHE_NODE);
    return nodes.get(Math.floorMod(digest.hashCode(), cacheNodeCount)).id();
  }

  @Override
  public CompletableFuture<byte[]> callCacheNode(
      int nodeId, Supplier<byte[]> request, long timeoutMillis) {
    return ledger.getShardClient().callNode(nodeId, Service.VERDICT_CACHE, request, timeoutMillis);
  }

  @Override
  public CompletableFuture<long[]> decidePayments(
      int shard, byte[] payments, boolean isSpooled, long timeoutMillis) {
    return ledger.getShardClient().submitPayments(shard, payments, isSpooled, timeoutMillis);
  }
}
