package org.offpay.gateway.packets;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.transport.Futures;
import org.offpay.transport.Scheduler;

/**
 * The entry to the packet path. It submits uploads and spool files to the {@link PacketScheduler},
 * and spools what remains undecided and must not be lost. Thread-safe.
 */
public final class PacketPipeline implements AutoCloseable {
  /** A refusal waits this long, which shows whether its client has disconnected. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Added for each refused packet, which limits the rate of a client that ignores the refusal. */
  private static final long REFUSED_PACKET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;
  private static final long SHUTDOWN_POLL_MILLIS = 10;

  /** The client of one upload request. Its methods are called on any thread. */
  public interface Sender {
    boolean isConnected();

    /** {@code retryAfterSeconds} is 0 unless a result is {@code RETRY}. */
    void handleResults(List<UploadResult> results, long retryAfterSeconds);
  }

  private final Scheduler scheduler;
  private final Spool spool;
  private final ShardCircuitBreaker breaker = new ShardCircuitBreaker();
  private final PacketMetrics metrics;
  private final PacketScheduler packets;
  private final RetryAfterScheduler retrySchedule;
  private final BacklogReporter reporter;

  /** The uploads that are neither answered nor spooled, oldest first. Guarded by this. */
  private final Set<Submission> uploads = new LinkedHashSet<>();

  /** Creates the pipeline and starts to replay {@code spool} through it. */
  public PacketPipeline(
      int gatewayId,
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      Spool spool,
      int cacheCapacity,
      MeterRegistry registry) {
    this.spool = spool;
    scheduler = cluster.getShardClient().getScheduler();
    metrics = new PacketMetrics(registry);
    packets =
        new PacketScheduler(
            cluster,
            workers,
            crypto,
            new VerdictTable(cacheCapacity, scheduler::getNowMillis),
            breaker,
            metrics);
    retrySchedule = new RetryAfterScheduler(scheduler.getNowNanos());
    reporter =
        new BacklogReporter(
            gatewayId, cluster.getShardClient(), breaker, this::findOldestReceivedAtNanos);
    Gauge.builder("offpay.gateway.crypto.backlog", packets::getBacklogSeconds)
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("offpay.gateway.packets.active", packets::getActiveCount).register(registry);
    spool.startReplay(breaker::isAvailable, this::replayPackets);
  }

  /** Gives {@code sender} one result for each packet, in order. Nothing cancels the work. */
  public void submitUpload(List<byte[]> uploadedPackets, Sender sender) {
    Submission upload;
    synchronized (this) {
      upload =
          new Submission(
              uploadedPackets,
              scheduler.getNowNanos(),
              completed -> finishUpload(completed, sender));
      uploads.add(upload);
    }
    packets.submitPackets(upload);
  }

  private void finishUpload(Submission upload, Sender sender) {
    metrics.countUploads(upload);
    UploadResult[] results = new UploadResult[upload.verdicts.length];
    Arrays.setAll(
        results,
        index ->
            upload.verdicts[index] == null ? Undecided.RETRY : new Decided(upload.verdicts[index]));
    if (upload.undecidedIndexes.isEmpty()) {
      sendResults(upload, sender, results);
    } else {
      List<Integer> refused = upload.undecidedIndexes.get(Partition.UNOPENED);
      scheduler.scheduleTask(
          () -> spoolUpload(upload, sender, results),
          refused == null ? 0 : REFUSAL_DELAY_NANOS + refused.size() * REFUSED_PACKET_DELAY_NANOS);
    }
  }

  /** A connected client keeps the packets that only lack capacity. */
  private void spoolUpload(Submission upload, Sender sender, UploadResult[] results) {
    boolean isConnected = sender.isConnected();
    spoolUndecided(
            upload,
            isConnected ? Set.of(Partition.UNOPENED) : Set.of(),
            partition ->
                isConnected && breaker.isSaturated(partition)
                    ? Spool.Limit.SATURATED_SHARD
                    : Spool.Limit.CAPACITY)
        .thenAccept(
            spooledIndexes -> {
              spooledIndexes.forEach(index -> results[index] = Undecided.PENDING);
              if (!spooledIndexes.isEmpty() && sender.isConnected()) {
                retrySchedule.recordPending(scheduler.getNowNanos());
              }
              sendResults(upload, sender, results);
            });
  }

  private void sendResults(Submission upload, Sender sender, UploadResult[] resultArray) {
    List<UploadResult> results = Arrays.asList(resultArray);
    int refusedCount = Collections.frequency(results, Undecided.RETRY);
    long nowNanos = scheduler.getNowNanos();
    retrySchedule.recordAnswers(results.size() - refusedCount, nowNanos);
    synchronized (this) {
      uploads.remove(upload);
    }
    sender.handleResults(
        results, refusedCount == 0 ? 0 : retrySchedule.scheduleRetry(refusedCount, nowNanos));
  }

  /** A packet that waits for another partition moves there, so that it does not block this one. */
  private CompletableFuture<List<byte[]>> replayPackets(
      Partition source, List<byte[]> spooledPackets, long receivedAtNanos) {
    CompletableFuture<Submission> completion = new CompletableFuture<>();
    Submission replay = new Submission(spooledPackets, receivedAtNanos, completion::complete);
    packets.submitPackets(replay);
    return completion
        .thenCompose(
            unused ->
                spoolUndecided(
                    replay, List.of(source, Partition.UNOPENED), partition -> Spool.Limit.NONE))
        .thenApply(
            movedIndexes ->
                IntStream.range(0, spooledPackets.size())
                    .filter(
                        index -> replay.verdicts[index] == null && !movedIndexes.contains(index))
                    .mapToObj(spooledPackets::get)
                    .toList());
  }

  /** Returns the indexes of the packets that have become durable. */
  private CompletableFuture<Set<Integer>> spoolUndecided(
      Submission submission,
      Collection<Partition> excluded,
      Function<Partition, Spool.Limit> limits) {
    List<CompletableFuture<List<Integer>>> appends = new ArrayList<>();
    submission.undecidedIndexes.forEach(
        (partition, indexes) -> {
          if (!excluded.contains(partition)) {
            appends.add(
                spool
                    .appendPackets(
                        partition,
                        submission.selectPackets(indexes),
                        submission.receivedAtNanos,
                        limits.apply(partition))
                    .thenApply(isDurable -> isDurable ? indexes : List.of()));
          }
        });
    return Futures.collectResults(appends)
        .thenApply(parts -> parts.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }

  /**
   * Reads the places of a packet in the order in which it moves through them, so it misses none.
   */
  private long findOldestReceivedAtNanos(int shard) {
    long oldestNanos;
    synchronized (this) {
      oldestNanos =
          uploads.isEmpty() ? scheduler.getNowNanos() : uploads.iterator().next().receivedAtNanos;
    }
    for (Partition partition :
        List.of(Partition.UNOPENED, Partition.UNCONFIRMED, new Partition(shard))) {
      oldestNanos = spool.findOldestReceivedAtNanos(partition, oldestNanos);
    }
    return oldestNanos;
  }

  private synchronized boolean hasUploads() {
    return !uploads.isEmpty();
  }

  /** Waits a few seconds for the uploads in progress. */
  @Override
  public void close() {
    reporter.stop();
    long deadlineMillis = scheduler.getNowMillis() + SHUTDOWN_TIMEOUT_MILLIS;
    try {
      while (hasUploads() && scheduler.getNowMillis() < deadlineMillis) {
        Thread.sleep(SHUTDOWN_POLL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
