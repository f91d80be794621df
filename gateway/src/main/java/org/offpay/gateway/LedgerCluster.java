package org.offpay.gateway;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.offpay.gateway.packets.Cluster;
import org.offpay.keyring.KeyFiles;
import org.offpay.keyring.KeyRingDocument;
import org.offpay.keyring.KeyRingOpener;
import org.offpay.keyring.OnlineKeys;
import org.offpay.nativecrypto.NativeCryptoProvider;
import org.offpay.protocol.PacketDigest;
import org.offpay.rpc.config.Topology;
import org.offpay.rpc.document.DocumentType;
import org.offpay.rpc.document.DocumentWatcher;
import org.offpay.rpc.ledger.LedgerClient;
import org.offpay.rpc.transport.Service;

/** The packet path's view of the real cluster. */
final class LedgerCluster implements Cluster {
  private final LedgerClient ledger;
  private final DocumentWatcher<OnlineKeys> keyWatcher;

  LedgerCluster(LedgerClient ledger, Path directory) {
    this.ledger = ledger;
    KeyRingOpener opener =
        new KeyRingOpener(NativeCryptoProvider.INSTANCE, KeyFiles.readWrappingKey(directory));
    DocumentType<OnlineKeys> type =
        new DocumentType<>(
            KeyRingDocument.NAME,
            content -> opener.openRing(KeyRingDocument.TYPE.decoder().apply(content)),
            keys -> {
              throw new UnsupportedOperationException("a gateway cannot sign a key ring");
            });
    keyWatcher = ledger.getDocuments().watchDocument(type, type.readInitialValue(directory));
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
    return nodes.get(Math.floorMod(digest.hashCode(), nodes.size())).id();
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
