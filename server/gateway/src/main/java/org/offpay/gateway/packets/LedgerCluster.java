package org.offpay.gateway.packets;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.shard.ShardClient;

/** The packet path's view of the real cluster. */
public record LedgerCluster(LedgerClient ledger, DocumentWatcher<OnlineKeys> keyWatcher)
    implements Cluster {
  @Override
  public OnlineKeys getKeys() {
    return keyWatcher.getValue();
  }

  @Override
  public boolean hasConfirmedKeys() {
    return keyWatcher.findConfirmed().isPresent();
  }

  @Override
  public ShardClient getShardClient() {
    return ledger.getShardClient();
  }

  @Override
  public CompletableFuture<?> confirmDocuments(long timeoutMillis) {
    return CompletableFuture.allOf(keyWatcher.refresh(), ledger.getTopologyWatcher().refresh())
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
  }
}
