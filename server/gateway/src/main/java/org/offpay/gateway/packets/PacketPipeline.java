package org.offpay.gateway.packets;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.packets.PacketMetrics.Handling;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.cache.VerdictTable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.transport.Futures;

/**
 * The entry to the packet path. It answers copies from the cache, joins concurrent copies, refuses
 * overload before any public-key operation, and hands the rest on in batches. Thread-safe.
 */
public final class PacketPipeline {

  /** Bounds memory while shards are slow. Each shard's share is bounded by its client. */
  private static final int MAX_ACTIVE_PACKETS_PER_THREAD = 25_000;

  private static final CompletableFuture<UploadResult> PENDING =
      CompletableFuture.completedFuture(Undecided.PENDING);
  private static final CompletableFuture<UploadResult> RETRY =
      CompletableFuture.completedFuture(Undecided.RETRY);

  private final Map<PacketDigest, PacketTask> activeTasks = new ConcurrentHashMap<>();
  private final Cluster cluster;
  private final CryptoWorkers workers;
  private final Spool spool;
  private final VerdictTable cache;
  private final PacketDeferrer deferrer;
  private final PacketMetrics metrics;
  private final PacketProcessor processor;
  private final SharedCache sharedCache;
  private final RefusalLookups refusalLookups;
  private final RetrySchedule retrySchedule;

  /** Creates the pipeline and starts to replay {@code spool} through it. */
  public PacketPipeline(
      Cluster cluster,
      CryptoWorkers workers,
      Spool spool,
      int cacheCapacity,
      MeterRegistry registry) {
    this.cluster = cluster;
    this.workers = workers;
    this.spool = spool;
    cache = new VerdictTable(cacheCapacity);
    retrySchedule = new RetrySchedule(workers.getThreadCount(), System.nanoTime());
    deferrer = new PacketDeferrer(spool);
    metrics = new PacketMetrics(registry);
    processor = new PacketProcessor(cluster, workers, cache, deferrer, metrics);
    sharedCache = new SharedCache(cluster, cache, this::processMisses, metrics);
    refusalLookups = new RefusalLookups(cluster);
    Gauge.builder("offpay.gateway.crypto.backlog", workers::getBacklogSeconds)
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("offpay.gateway.packets.active", activeTasks::size).register(registry);
    spool.startReplay(this::replayPackets);
  }

  /** Returns one result for each packet, in order. It never fails, and nothing cancels its work. */
  public CompletableFuture<List<UploadResult>> uploadPackets(List<byte[]> packets) {
    Submission submission = new Submission(null);
    return submission
        .submitPackets(packets)
        .thenCompose(results -> refusalLookups.replaceRefusals(submission.digests, results));
  }

  /**
   * Takes results that their sender will never read. Refused packets are spooled. Verdicts go to
   * the shared cache, because the sender's next gateway may be too busy to compute them again.
   */
  public void handleHangUp(List<byte[]> packets, List<UploadResult> results) {
    if (results.contains(Undecided.RETRY)) {
      spool.appendPackets(Partition.UNOPENED, selectRefused(packets, results));
    }
    int cacheGeneration = PacketProcessor.getCacheGeneration(cluster.getKeys());
    for (byte[] packet : packets) {
      PacketDigest digest = PacketDigest.compute(packet);
      // Unlike results, the local cache returns no verdict from before a revocation.
      byte[] verdict = cache.findVerdict(digest, cacheGeneration);
      if (verdict != null) {
        refusalLookups.storeVerdict(digest, verdict, cacheGeneration);
      }
    }
  }

  /**
   * Returns the seconds after which a refused request of {@code packetCount} packets should return.
   */
  public long scheduleRetry(int packetCount) {
    return retrySchedule.scheduleRetry(packetCount, System.nanoTime());
  }

  /** Completes when each packet that is now in progress has a verdict or is spooled. */
  public CompletableFuture<?> awaitActivePackets() {
    return Futures.collectResults(
        activeTasks.values().stream()
            .filter(task -> task.source() == null)
            .map(PacketTask::result)
            .toList());
  }

  private void processMisses(List<PacketTask> misses) {
    misses.stream()
        .collect(Collectors.groupingBy(task -> Optional.ofNullable(task.source())))
        .forEach(
            (source, tasks) -> {
              metrics.countUploads(Handling.PROCESSED, source.isEmpty() ? tasks.size() : 0);
              processor.processTasks(tasks);
            });
  }

  private CompletableFuture<List<byte[]>> replayPackets(Partition partition, List<byte[]> packets) {
    return new Submission(partition)
        .submitPackets(packets)
        .thenApply(results -> selectRefused(packets, results));
  }

  private static List<byte[]> selectRefused(List<byte[]> packets, List<UploadResult> results) {
    return IntStream.range(0, packets.size())
        .filter(index -> results.get(index) == Undecided.RETRY)
        .mapToObj(packets::get)
        .toList();
  }

  /** The packets of one request or one replay. A replay is never refused: it bounds itself. */
  private final class Submission {
    private final @Nullable Partition source;
    private final long receivedAtNanos = System.nanoTime();
    private final int cacheGeneration = PacketProcessor.getCacheGeneration(cluster.getKeys());
    private final boolean isOverloaded =
        workers.isOverloaded()
            || activeTasks.size() >= MAX_ACTIVE_PACKETS_PER_THREAD * workers.getThreadCount();
    private final List<PacketDigest> digests = new ArrayList<>();
    private final List<PacketTask> newTasks = new ArrayList<>();

    Submission(@Nullable Partition source) {
      this.source = source;
    }

    CompletableFuture<List<UploadResult>> submitPackets(List<byte[]> packets) {
      List<CompletableFuture<UploadResult>> results = new ArrayList<>(packets.size());
      for (byte[] packet : packets) {
        PacketDigest digest = PacketDigest.compute(packet);
        digests.add(digest);
        CompletableFuture<UploadResult> result =
            source != null && results.isEmpty()
                ? submitUncached(packet, digest)
                : submitPacket(packet, digest);
        results.add(
            source == null ? result : result.thenApply(value -> recordReplay(digest, value)));
      }
      sharedCache.resolveTasks(newTasks);
      return Futures.collectResults(results);
    }

    /**
     * A leader holds expiry back only while spooled payments arrive. So the first packet of each
     * replay goes to its shard, even if the caches could answer all of them.
     */
    private CompletableFuture<UploadResult> submitUncached(byte[] packet, PacketDigest digest) {
      return startTask(packet, digest, task -> processor.processTasks(List.of(task)));
    }

    private UploadResult recordReplay(PacketDigest digest, UploadResult result) {
      deferrer.recordReplay(digest, result);
      if (result instanceof Decided decided) {
        refusalLookups.storeVerdict(digest, decided.encodedVerdict(), cacheGeneration);
      }
      return result;
    }

    private CompletableFuture<UploadResult> submitPacket(byte[] packet, PacketDigest digest) {
      // A verdict enters the cache before it leaves the active tasks, so this order misses none.
      PacketTask active = activeTasks.get(digest);
      if (active != null) {
        return isWaiting(digest) ? countUpload(Handling.SPOOLED, PENDING) : joinTask(active);
      }
      byte[] verdict = cache.findVerdict(digest, cacheGeneration);
      if (verdict != null) {
        return countUpload(
            Handling.LOCAL_CACHE, CompletableFuture.completedFuture(new Decided(verdict)));
      }

      if (isWaiting(digest)) {
        return countUpload(Handling.SPOOLED, PENDING);
      }
      if (source == null && isOverloaded) {
        return countUpload(Handling.REFUSED, RETRY);
      }
      return startTask(packet, digest, newTasks::add);
    }

    private CompletableFuture<UploadResult> startTask(
        byte[] packet, PacketDigest digest, Consumer<PacketTask> taskHandler) {
      PacketTask task =
          new PacketTask(packet, digest, source, receivedAtNanos, new CompletableFuture<>());
      PacketTask active = activeTasks.putIfAbsent(digest, task);
      if (active != null) {
        return joinTask(active);
      }
      task.result().thenRun(() -> activeTasks.remove(digest));
      taskHandler.accept(task);
      return task.result();
    }

    private CompletableFuture<UploadResult> joinTask(PacketTask active) {
      if (source != null) {
        // Another task's "pending" may refer to the very file that this replay is about to delete.
        return awaitVerdictOr(active, Undecided.RETRY);
      }
      if (active.source() == null) {
        return countUpload(Handling.JOINED, active.result());
      }
      // A replayed packet is on disk, and waits for as long as its shard answers others.
      return countUpload(
          Handling.JOINED,
          awaitVerdictOr(active, Undecided.PENDING)
              .completeOnTimeout(
                  Undecided.PENDING,
                  PacketProcessor.DECISION_TIMEOUT_MILLIS,
                  TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<UploadResult> awaitVerdictOr(
        PacketTask task, Undecided fallback) {
      return task.result().thenApply(result -> result instanceof Decided ? result : fallback);
    }

    private boolean isWaiting(PacketDigest digest) {
      return source == null && deferrer.isWaiting(digest);
    }

    private CompletableFuture<UploadResult> countUpload(
        Handling handling, CompletableFuture<UploadResult> result) {
      if (source == null) {
        metrics.countUploads(handling, 1);
      }
      return result;
    }
  }
}
