package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.ledgerclient.cache.CacheAnswer;
import org.offpay.ledgerclient.cache.CacheAnswer.Miss;
import org.offpay.ledgerclient.cache.CacheRequest;
import org.offpay.ledgerclient.cache.CacheRequest.Store;
import org.offpay.protocol.PacketDigest;

/**
 * Collects the lookups and stores for each node's verdict cache into one call, until the shard
 * client writes that call. A node whose call has failed is skipped for a while. Thread-safe.
 */
final class CacheBatcher<L extends CacheBatcher.Lookup> {
  private static final long FAILED_NODE_BYPASS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  interface Lookup {
    PacketDigest digest();
  }

  @FunctionalInterface
  interface AnswerHandler<L> {
    /** Every answer of a failed call is {@link Miss#ABSENT}. */
    void handleAnswers(List<L> lookups, List<CacheAnswer> answers, int generation);
  }

  private record QueuedStore(Store store, int generation, Runnable failureHandler) {}

  private final Map<Integer, NodeQueue> queuesByNodeId = new ConcurrentHashMap<>();
  private final Cluster cluster;
  private final boolean claimsMisses;
  private final long timeoutMillis;
  private final AnswerHandler<L> handler;

  CacheBatcher(
      Cluster cluster, boolean claimsMisses, long timeoutMillis, AnswerHandler<L> handler) {
    this.cluster = cluster;
    this.claimsMisses = claimsMisses;
    this.timeoutMillis = timeoutMillis;
    this.handler = handler;
  }

  /** Returns false if the digest's node is being skipped; the handler then gets no answer. */
  boolean offerLookup(L lookup) {
    return selectQueue(lookup.digest()).offerItem(call -> call.lookups, lookup);
  }

  /** Runs {@code failureHandler} if the digest's node is being skipped, or its call fails. */
  void offerStore(Store store, int generation, Runnable failureHandler) {
    if (!selectQueue(store.digest())
        .offerItem(call -> call.stores, new QueuedStore(store, generation, failureHandler))) {
      failureHandler.run();
    }
  }

  private NodeQueue selectQueue(PacketDigest digest) {
    return queuesByNodeId.computeIfAbsent(cluster.selectCacheNode(digest), NodeQueue::new);
  }

  private final class NodeQueue {
    private final int nodeId;
    private @Nullable Call openCall;
    private volatile long bypassUntilNanos = System.nanoTime();

    NodeQueue(int nodeId) {
      this.nodeId = nodeId;
    }

    <T> boolean offerItem(Function<Call, List<T>> selectList, T item) {
      if (System.nanoTime() - bypassUntilNanos < 0) {
        return false;
      }
      Call newCall;
      synchronized (this) {
        if (openCall != null && selectList.apply(openCall).size() < CacheRequest.MAX_ITEM_COUNT) {
          return selectList.apply(openCall).add(item);
        }
        newCall = new Call(this);
        selectList.apply(newCall).add(item);
        openCall = newCall;
      }
      newCall.send();
      return true;
    }

    synchronized void closeCall(Call call) {
      if (openCall == call) {
        openCall = null;
      }
    }
  }

  private final class Call {
    private final NodeQueue queue;
    private final List<L> lookups = new ArrayList<>();
    private final List<QueuedStore> stores = new ArrayList<>();
    private final int generation = PacketProcessor.getCacheGeneration(cluster.getKeys());

    Call(NodeQueue queue) {
      this.queue = queue;
    }

    void send() {
      cluster
          .callCacheNode(queue.nodeId, this::encodeRequest, timeoutMillis)
          .thenApply(response -> CacheRequest.decodeAnswers(response, lookups.size()))
          .exceptionally(error -> abandonLookups())
          .thenAccept(answers -> handler.handleAnswers(lookups, answers, generation));
    }

    private byte[] encodeRequest() {
      queue.closeCall(this);
      return new CacheRequest(
              claimsMisses,
              generation,
              stores.stream()
                  .filter(queued -> queued.generation() == generation)
                  .map(QueuedStore::store)
                  .toList(),
              lookups.stream().map(Lookup::digest).toList())
          .encode();
    }

    private List<CacheAnswer> abandonLookups() {
      queue.bypassUntilNanos = System.nanoTime() + FAILED_NODE_BYPASS_NANOS;
      queue.closeCall(this);
      stores.forEach(store -> store.failureHandler().run());
      return Collections.nCopies(lookups.size(), Miss.ABSENT);
    }
  }
}
