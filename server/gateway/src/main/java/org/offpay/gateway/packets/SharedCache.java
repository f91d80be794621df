package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledgerclient.cache.CacheAnswer;
import org.offpay.ledgerclient.cache.CacheAnswer.Hit;
import org.offpay.ledgerclient.cache.CacheAnswer.Miss;
import org.offpay.ledgerclient.cache.CacheRequest;
import org.offpay.ledgerclient.cache.CacheRequest.Store;
import org.offpay.protocol.PacketDigest;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;

/**
 * Lets one gateway do a packet's cryptography for all. The first to ask the digest's node claims
 * the packet and later stores its verdict; the others poll for that. After any failure or delay a
 * gateway computes the verdict itself. Thread-safe.
 */
final class SharedCache {
  private static final long CALL_TIMEOUT_MILLIS = 1_500;

  /** How long a task polls, and how long a node is skipped after a failure. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  private static final int MAX_LOOKUPS_PER_NODE = CacheRequest.MAX_ITEM_COUNT;

  /** All gateways always look up the same sample, so no estimate depends on another's decision. */
  private static final int SAMPLE_MASK = 63 << 16;

  private static final double SAMPLE_WEIGHT = 1 / 16.0;

  /** A lookup and a store cost about a tenth of a packet's cryptography. */
  private static final double MIN_HIT_RATE = 0.1;

  /** After an outage, phones return to any gateway for the verdicts of their pending packets. */
  private static final long OUTAGE_SHARING_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final BiConsumer<List<PacketTask>, OnlineKeys> hitHandler;
  private final Consumer<List<PacketTask>> missHandler;

  // Guarded by this.
  private final Map<Integer, CacheNode> nodesById = new HashMap<>();
  private double hitRate = 0.5;
  private long sharingEndNanos;
  private int storeGeneration;

  SharedCache(
      Cluster cluster,
      BiConsumer<List<PacketTask>, OnlineKeys> hitHandler,
      Consumer<List<PacketTask>> missHandler) {
    this.cluster = cluster;
    this.hitHandler = hitHandler;
    this.missHandler = missHandler;
    scheduler = cluster.getShardClient().getScheduler();
    sharingEndNanos = scheduler.getNowNanos();
  }

  /** Returns a number that changes when cached verdicts must be signed again. */
  static int getGeneration(OnlineKeys keys) {
    return keys.getPublicKeys().getRevocations().size();
  }

  /**
   * Passes each task to the hit handler, with another gateway's verdict, or to the miss handler.
   */
  void resolveTasks(List<PacketTask> tasks) {
    List<PacketTask> misses = new ArrayList<>(tasks.size());
    long nowNanos = scheduler.getNowNanos();
    synchronized (this) {
      boolean isSharing = hitRate >= MIN_HIT_RATE || nowNanos - sharingEndNanos < 0;
      for (PacketTask task : tasks) {
        task.lookupStartNanos = nowNanos;
        task.isShared = isSharing;
        boolean isSampled = isSampled(task.digest);
        boolean isSent =
            (isSharing || isSampled)
                && selectNode(task).offerLookup(new Lookup(task, isSharing, isSampled));
        if (!isSharing || !isSent) {
          misses.add(task);
        }
      }
    }
    missHandler.accept(misses);
  }

  static boolean isSampled(PacketDigest digest) {
    return (digest.hashCode() & SAMPLE_MASK) == 0;
  }

  /** Returns whether verdicts that other gateways wait for are still to be sent. */
  synchronized boolean hasQueuedStores() {
    return nodesById.values().stream()
        .anyMatch(node -> node.isCallQueued && !node.stores.isEmpty());
  }

  /** Stores the verdicts of the tasks that this gateway has claimed. */
  synchronized void recordResults(List<PacketTask> tasks, int generation) {
    for (PacketTask task : tasks) {
      if (task.verdict != null && task.isShared && generation == storeGeneration) {
        selectNode(task).offerStore(new Store(task.digest, task.verdict));
      } else if (task.verdict == null && task.awaitedPartition.id() >= 0) {
        sharingEndNanos = scheduler.getNowNanos() + OUTAGE_SHARING_NANOS;
      }
    }
  }

  /**
   * A lookup costs far less than its message, so a quarter of the nodes, or three, hold the cache.
   */
  private List<Topology.Node> listCacheNodes() {
    List<Topology.Node> nodes = cluster.getShardClient().getTopology().nodes();
    return nodes.subList(0, Math.max(Math.min(3, nodes.size()), nodes.size() / 4));
  }

  private CacheNode selectNode(PacketTask task) {
    List<Topology.Node> nodes = listCacheNodes();
    return nodesById.computeIfAbsent(
        nodes.get(Math.floorMod(task.digest.hashCode(), nodes.size())).id(), CacheNode::new);
  }

  private record Lookup(PacketTask task, boolean isAwaited, boolean isSampled) {}

  /** Collects the items for one node until the shard client writes their call. */
  private final class CacheNode {
    private final int nodeId;
    private final List<Lookup> lookups = new ArrayList<>();
    private final List<Store> stores = new ArrayList<>();
    private int unansweredLookupCount;
    private boolean isCallQueued;
    private boolean isSkipped;

    /**
     * After a failure no packet waits for the node until it has answered: its start takes seconds.
     */
    private boolean hasFailed;

    CacheNode(int nodeId) {
      this.nodeId = nodeId;
    }

    boolean offerLookup(Lookup lookup) {
      if (hasFailed) {
        queueCall();
        return false;
      }
      if (unansweredLookupCount >= MAX_LOOKUPS_PER_NODE) {
        return false;
      }
      unansweredLookupCount++;
      lookups.add(lookup);
      queueCall();
      return true;
    }

    void offerStore(Store store) {
      if (stores.size() < CacheRequest.MAX_ITEM_COUNT) {
        stores.add(store);
      }
      queueCall();
    }

    /** Keeps the stores, because a replay starts as soon as a majority of the nodes is back. */
    void recordFailure(List<Store> failedStores) {
      boolean wasSkipped = isSkipped;
      isSkipped = true;
      hasFailed = true;
      failedStores.forEach(this::offerStore);
      if (!wasSkipped) {
        scheduler.scheduleTask(this::resumeCalls, MAX_WAIT_NANOS);
      }
    }

    private void resumeCalls() {
      synchronized (SharedCache.this) {
        isSkipped = false;
        if (listCacheNodes().stream().anyMatch(node -> node.id() == nodeId)) {
          queueCall();
        }
      }
    }

    private void queueCall() {
      if (!isCallQueued && !isSkipped) {
        isCallQueued = true;
        Call call = new Call(this);
        cluster
            .getShardClient()
            .callNode(nodeId, Service.VERDICT_CACHE, call::encodeRequest, CALL_TIMEOUT_MILLIS)
            .thenApply(call::handleResponse)
            .exceptionally(error -> call.handleFailure())
            .thenAcceptAsync(call::applyAnswers, scheduler);
      }
    }
  }

  private final class Call {
    private final CacheNode node;
    private final OnlineKeys keys = cluster.getKeys();
    private List<Lookup> lookups = List.of();
    private List<Store> stores = List.of();

    Call(CacheNode node) {
      this.node = node;
    }

    byte[] encodeRequest() {
      int generation = getGeneration(keys);
      synchronized (SharedCache.this) {
        if (generation != storeGeneration) {
          nodesById.values().forEach(other -> other.stores.clear());
          storeGeneration = generation;
        }
        lookups = List.copyOf(node.lookups);
        stores = List.copyOf(node.stores);
        node.lookups.clear();
        node.stores.clear();
        node.isCallQueued = false;
      }
      return new CacheRequest(
              generation, stores, lookups.stream().map(lookup -> lookup.task().digest).toList())
          .encode();
    }

    List<CacheAnswer> handleResponse(byte[] response) {
      synchronized (SharedCache.this) {
        // A later call may have failed already.
        node.hasFailed = node.isSkipped;
      }
      return CacheRequest.decodeAnswers(response, lookups.size());
    }

    List<CacheAnswer> handleFailure() {
      synchronized (SharedCache.this) {
        node.recordFailure(getGeneration(keys) == storeGeneration ? stores : List.of());
      }
      return Collections.nCopies(lookups.size(), Miss.ABSENT);
    }

    void applyAnswers(List<CacheAnswer> answers) {
      List<PacketTask> hits = new ArrayList<>();
      List<PacketTask> misses = new ArrayList<>();
      long nowNanos = scheduler.getNowNanos();
      synchronized (SharedCache.this) {
        node.unansweredLookupCount -= lookups.size();
        for (int index = 0; index < answers.size(); index++) {
          Lookup lookup = lookups.get(index);
          PacketTask task = lookup.task();
          CacheAnswer answer = answers.get(index);
          task.isShared = !(answer instanceof Hit);
          if (lookup.isSampled() && answer != Miss.ABSENT) {
            hitRate += SAMPLE_WEIGHT * ((answer == Miss.CLAIMED ? 0 : 1) - hitRate);
          }
          if (!lookup.isAwaited()) {
            continue;
          }
          if (answer instanceof Hit hit) {
            task.verdict = hit.verdict();
            task.handling = PacketMetrics.Handling.SHARED_CACHE;
            hits.add(task);
          } else if (answer != Miss.BUSY
              || nowNanos - task.lookupStartNanos > MAX_WAIT_NANOS
              || !node.offerLookup(new Lookup(task, true, false))) {
            misses.add(task);
          }
        }
      }
      hitHandler.accept(hits, keys);
      missHandler.accept(misses);
    }
  }
}
