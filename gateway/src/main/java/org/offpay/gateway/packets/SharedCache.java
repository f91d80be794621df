package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.rpc.cache.CacheAnswer;
import org.offpay.rpc.cache.CacheAnswer.Hit;
import org.offpay.rpc.cache.CacheAnswer.Miss;
import org.offpay.rpc.cache.CacheRequest;
import org.offpay.rpc.cache.CacheRequest.Store;
import org.offpay.rpc.cache.VerdictTable;

/**
 * Lets one gateway do a packet's cryptography for all. The first to ask the digest's node claims
 * the packet and later stores its verdict; the others poll for that. After any failure or delay a
 * gateway computes the verdict itself. Thread-safe. See journal/verdict-cache.md.
 */
final class SharedCache {
  private static final long CALL_TIMEOUT_MILLIS = 300;
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);
  private static final long FAILED_NODE_BYPASS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum LookupKind {
    FIRST,
    POLL,
    /** Only feeds the estimator; the task does not wait for it. */
    PROBE
  }

  private record Lookup(PacketTask task, LookupKind kind) {}

  private record QueuedStore(Store store, int generation) {}

  private final Map<Integer, NodeQueue> queuesByNodeId = new ConcurrentHashMap<>();
  private final HitRateEstimator estimator = new HitRateEstimator();
  private final Cluster cluster;
  private final VerdictTable localCache;
  private final Consumer<List<PacketTask>> missHandler;
  private final PacketMetrics metrics;

  SharedCache(
      Cluster cluster,
      VerdictTable localCache,
      Consumer<List<PacketTask>> missHandler,
      PacketMetrics metrics) {
    this.cluster = cluster;
    this.localCache = localCache;
    this.missHandler = missHandler;
    this.metrics = metrics;
  }

  /** Completes each task with another gateway's verdict, or passes it to the miss handler. */
  void resolveTasks(List<PacketTask> tasks) {
    boolean isWorthwhile = estimator.isSharingWorthwhile();
    List<PacketTask> misses = new ArrayList<>();
    for (PacketTask task : tasks) {
      // Phones take a pending packet to other gateways, which spool it too or need its verdict.
      boolean isSharing = isWorthwhile || task.source() != null;
      if (!isSharing && HitRateEstimator.isSampled(task.digest())) {
        selectQueue(task.digest()).offerLookup(new Lookup(task, LookupKind.PROBE));
      }
      if (!isSharing
          || !selectQueue(task.digest()).offerLookup(new Lookup(task, LookupKind.FIRST))) {
        misses.add(task);
      }
    }
    missHandler.accept(misses);
  }

  private NodeQueue selectQueue(PacketDigest digest) {
    return queuesByNodeId.computeIfAbsent(cluster.selectCacheNode(digest), NodeQueue::new);
  }

  /** Collects everything for one node into one call, until the shard client writes that call. */
  private final class NodeQueue {
    private final int nodeId;
    private @Nullable Call openCall;
    private volatile long bypassUntilNanos = System.nanoTime();

    NodeQueue(int nodeId) {
      this.nodeId = nodeId;
    }

    boolean offerLookup(Lookup lookup) {
      return offerItem(call -> call.lookups, lookup);
    }

    void offerStore(QueuedStore store) {
      offerItem(call -> call.stores, store);
    }

    private <T> boolean offerItem(Function<Call, List<T>> selectList, T item) {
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
    private final List<Lookup> lookups = new ArrayList<>();
    private final List<QueuedStore> stores = new ArrayList<>();

    private final int generation = PacketProcessor.getCacheGeneration(cluster.getKeys());

    Call(NodeQueue queue) {
      this.queue = queue;
    }

    void send() {
      cluster
          .callCacheNode(queue.nodeId, this::encodeRequest, CALL_TIMEOUT_MILLIS)
          .thenApply(response -> CacheRequest.decodeAnswers(response, lookups.size()))
          .whenComplete(
              (answers, error) ->
                  missHandler.accept(error == null ? applyAnswers(answers) : abandonLookups()));
    }

    private byte[] encodeRequest() {
      queue.closeCall(this);
      return new CacheRequest(
              generation,
              stores.stream()
                  .filter(queued -> queued.generation() == generation)
                  .map(QueuedStore::store)
                  .toList(),
              lookups.stream().map(lookup -> lookup.task().digest()).toList())
          .encode();
    }

    /** Returns the tasks that this gateway must compute. */
    private List<PacketTask> applyAnswers(List<CacheAnswer> answers) {
      List<PacketTask> misses = new ArrayList<>();
      for (int index = 0; index < answers.size(); index++) {
        Lookup lookup = lookups.get(index);
        if (lookup.kind() != LookupKind.POLL
            && HitRateEstimator.isSampled(lookup.task().digest())) {
          estimator.recordSample(answers.get(index) != Miss.CLAIMED);
        }
        if (answers.get(index) == Miss.CLAIMED) {
          storeWhenDecided(lookup.task());
        }
        if (lookup.kind() != LookupKind.PROBE && !applyAnswer(lookup.task(), answers.get(index))) {
          misses.add(lookup.task());
        }
      }
      return misses;
    }

    private void storeWhenDecided(PacketTask task) {
      task.result()
          .thenAccept(
              result -> {
                if (result instanceof Decided decided) {
                  queue.offerStore(
                      new QueuedStore(
                          new Store(task.digest(), decided.encodedVerdict()), generation));
                }
              });
    }

    /** Returns whether {@code task} is now complete or is polling. */
    private boolean applyAnswer(PacketTask task, CacheAnswer answer) {
      if (answer instanceof Hit hit) {
        localCache.storeVerdict(task.digest(), generation, hit.verdict());
        metrics.countUploads(PacketMetrics.Handling.SHARED_CACHE, task.source() == null ? 1 : 0);
        task.result().complete(new Decided(hit.verdict()));
        return true;
      }
      return answer == Miss.BUSY
          && System.nanoTime() - task.receivedAtNanos() < MAX_WAIT_NANOS
          && queue.offerLookup(new Lookup(task, LookupKind.POLL));
    }

    private List<PacketTask> abandonLookups() {
      queue.bypassUntilNanos = System.nanoTime() + FAILED_NODE_BYPASS_NANOS;
      queue.closeCall(this);
      return lookups.stream()
          .filter(lookup -> lookup.kind() != LookupKind.PROBE)
          .map(Lookup::task)
          .toList();
    }
  }
}
