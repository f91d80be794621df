package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.offpay.ledgerclient.cache.CacheAnswer;
import org.offpay.ledgerclient.cache.CacheAnswer.Hit;
import org.offpay.ledgerclient.cache.CacheAnswer.Miss;
import org.offpay.ledgerclient.cache.CacheRequest.Store;
import org.offpay.ledgerclient.cache.VerdictTable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult.Decided;

/**
 * Lets one gateway do a packet's cryptography for all. The first to ask the digest's node claims
 * the packet and later stores its verdict; the others poll for that. After any failure or delay a
 * gateway computes the verdict itself. Thread-safe. See journal/verdict-cache.md.
 */
final class SharedCache {
  private static final long CALL_TIMEOUT_MILLIS = 300;
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private enum LookupKind {
    FIRST,
    POLL,
    /** Only feeds the estimator; the task does not wait for it. */
    PROBE
  }

  private record Lookup(PacketTask task, LookupKind kind) implements CacheBatcher.Lookup {
    @Override
    public PacketDigest digest() {
      return task.digest();
    }
  }

  private final CacheBatcher<Lookup> batcher;
  private final HitRateEstimator estimator = new HitRateEstimator();

  private final VerdictTable localCache;
  private final Consumer<List<PacketTask>> missHandler;
  private final PacketMetrics metrics;

  SharedCache(
      Cluster cluster,
      VerdictTable localCache,
      Consumer<List<PacketTask>> missHandler,
      PacketMetrics metrics) {

    this.localCache = localCache;
    this.missHandler = missHandler;
    this.metrics = metrics;
    batcher =
        new CacheBatcher<>(
            cluster, /* claimsMisses= */ true, CALL_TIMEOUT_MILLIS, this::applyAnswers);
  }

  /** Completes each task with another gateway's verdict, or passes it to the miss handler. */
  void resolveTasks(List<PacketTask> tasks) {
    boolean isWorthwhile = estimator.isSharingWorthwhile();
    List<PacketTask> misses = new ArrayList<>();
    for (PacketTask task : tasks) {
      // Phones take a pending packet to other gateways, which spool it too or need its verdict.
      boolean isSharing = isWorthwhile || task.source() != null;
      if (!isSharing && HitRateEstimator.isSampled(task.digest())) {
        batcher.offerLookup(new Lookup(task, LookupKind.PROBE));
      }
      if (!isSharing || !batcher.offerLookup(new Lookup(task, LookupKind.FIRST))) {
        misses.add(task);
      }
    }
    missHandler.accept(misses);
  }

  private void applyAnswers(List<Lookup> lookups, List<CacheAnswer> answers, int generation) {
    List<PacketTask> misses = new ArrayList<>();
    for (int index = 0; index < answers.size(); index++) {
      Lookup lookup = lookups.get(index);
      if (lookup.kind() != LookupKind.POLL
          && answers.get(index) != Miss.ABSENT
          && HitRateEstimator.isSampled(lookup.digest())) {
        estimator.recordSample(answers.get(index) != Miss.CLAIMED);
      }
      // RefusalLookups stores the verdict of every replayed packet.
      if (answers.get(index) == Miss.CLAIMED && lookup.task().source() == null) {
        storeWhenDecided(lookup.task(), generation);
      }
      if (lookup.kind() != LookupKind.PROBE
          && !applyAnswer(lookup.task(), answers.get(index), generation)) {
        misses.add(lookup.task());
      }
    }
    missHandler.accept(misses);
  }

  private void storeWhenDecided(PacketTask task, int generation) {
    task.result()
        .thenAccept(
            result -> {
              if (result instanceof Decided decided) {
                batcher.offerStore(
                    new Store(task.digest(), decided.encodedVerdict()), generation, () -> {});
              }
            });
  }

  /** Returns whether {@code task} is now complete or is polling. */
  private boolean applyAnswer(PacketTask task, CacheAnswer answer, int generation) {
    if (answer instanceof Hit hit) {
      localCache.storeVerdict(task.digest(), generation, hit.verdict());
      metrics.countUploads(PacketMetrics.Handling.SHARED_CACHE, task.source() == null ? 1 : 0);
      task.result().complete(new Decided(hit.verdict()));
      return true;
    }
    return answer == Miss.BUSY
        && System.nanoTime() - task.receivedAtNanos() < MAX_WAIT_NANOS
        && batcher.offerLookup(new Lookup(task, LookupKind.POLL));
  }
}
