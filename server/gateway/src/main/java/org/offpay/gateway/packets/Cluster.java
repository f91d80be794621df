package org.offpay.gateway.packets;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.PacketDigest;

/** What the packet path needs from the rest of the cluster. No method blocks. */
public interface Cluster {
  /** Returns the latest known key ring. */
  OnlineKeys getKeys();

  /** Returns whether the latest known topology has {@code shard}. */
  boolean hasShard(int shard);

  /** Completes once the key ring and the topology are at least as new as they were at this call. */
  CompletableFuture<?> confirmDocuments();

  /**
   * Returns one packed {@link Decision} for each of {@code payments}, or fails after {@code
   * timeoutMillis}.
   *
   * @param isSpooled the payments were delivered earlier, so the shard holds back its expiry time
   */
  CompletableFuture<long[]> decidePayments(
      int shard, byte[] payments, boolean isSpooled, long timeoutMillis);

  /** Returns the id of the node that caches the verdict of {@code digest}. */
  int selectCacheNode(PacketDigest digest);

  /** Calls a node's verdict cache. {@code request} runs when the call is about to be written. */
  CompletableFuture<byte[]> callCacheNode(int nodeId, Supplier<byte[]> request, long timeoutMillis);
}
