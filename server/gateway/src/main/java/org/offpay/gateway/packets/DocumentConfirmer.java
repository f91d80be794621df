package org.offpay.gateway.packets;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.keyring.OnlineKeys;

/**
 * Asks shard 0 whether this gateway's key ring and topology are current. After a failure, packets
 * do not wait for it until it has answered or a newer document has arrived. Thread-safe.
 */
final class DocumentConfirmer {
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** What the gateway knew when it checked a packet. */
  record KnownDocuments(OnlineKeys keys, int shardCount) {}

  private final Cluster cluster;
  private final AtomicReference<@Nullable KnownDocuments> unconfirmed = new AtomicReference<>();

  DocumentConfirmer(Cluster cluster) {
    this.cluster = cluster;
  }

  KnownDocuments getKnownDocuments() {
    return new KnownDocuments(cluster.getKeys(), cluster.getShardCount());
  }

  /** Returns whether checking an unconfirmed packet again can give it a verdict. */
  boolean isAvailable() {
    return !getKnownDocuments().equals(unconfirmed.get());
  }

  /** Completes with whether the documents are now at least as new as they were at this call. */
  CompletableFuture<Boolean> confirmDocuments(KnownDocuments known) {
    if (!isAvailable() || !known.keys().getRing().isProtocolSupported()) {
      return CompletableFuture.completedFuture(false);
    }
    return cluster
        .confirmDocuments(TIMEOUT_MILLIS)
        .handle(
            (unused, error) -> {
              if (error != null && unconfirmed.getAndSet(known) == null) {
                retryUntilConfirmed();
              }
              return error == null;
            });
  }

  private void retryUntilConfirmed() {
    cluster
        .confirmDocuments(TIMEOUT_MILLIS)
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                unconfirmed.set(null);
              } else {
                cluster
                    .getShardClient()
                    .getScheduler()
                    .scheduleTask(this::retryUntilConfirmed, RETRY_DELAY_NANOS);
              }
            });
  }
}
