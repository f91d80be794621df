package org.offpay.gateway.packets;

import java.util.concurrent.CompletableFuture;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledgerclient.shard.ShardClient;

/** The cluster documents that the packet path depends on. No method blocks. */
public interface Cluster {
  /** Returns the latest known key ring: the same instance until its version changes. */
  OnlineKeys getKeys();

  /** Returns false while {@link #getKeys} may lack revocations from before the gateway's start. */
  default boolean hasConfirmedKeys() {
    return true;
  }

  ShardClient getShardClient();

  /** Completes once the key ring and the topology are at least as new as they were at this call. */
  CompletableFuture<?> confirmDocuments(long timeoutMillis);

  default int getShardCount() {
    return getShardClient().getTopology().shards().size();
  }
}
