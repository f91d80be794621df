package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.PacketHeader;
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
  /** Below the 5 s after which clients try another gateway. */
  private static final long DEFAULT_TIMEOUT_MILLIS = 4_500;

  /**
   * The time within which a phone that gets {@code pending} must be able to collect its receipt.
   */
  private static final long SETTLEMENT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The backlog of disconnected clients may hold this many packets, or a second's verdicts. */
  private static final long MIN_BACKLOG_LIMIT = 2_000;

  private static final long TYPICAL_UPLOAD_BYTES = 32 << 10;
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** The client of one upload. Its methods are called on any thread, and must not block. */
  @FunctionalInterface
  public interface Sender {
    /**
     * Takes one result for each packet, in order.
     *
     * @param retryAfterSeconds 0 unless a packet was refused. A {@code RETRY} without it means that
     *     the packet is still in progress.
     */
    void handleResults(List<UploadResult> results, long retryAfterSeconds);

    /** Returns false if the client can no longer learn of a refusal. */
    default boolean isConnected() {
      return true;
    }

    /** Returns the time after which the client gets the results that are ready, within 0.1 s. */
    default long getTimeoutMillis() {
      return DEFAULT_TIMEOUT_MILLIS;
    }
  }

  private final ShardClient client;
  private final Scheduler scheduler;
  private final Spool spool;
  private final ByteBudget budget;
  private final DocumentConfirmer confirmer;
  private final PacketScheduler packets;
  private final RetryAfterScheduler retrySchedule;
  private final BacklogReporter reporter;

  /** The uploads that are neither answered nor spooled, oldest first. Guarded by this. */
  private final Map<Submission, Sender> uploads = new LinkedHashMap<>();

  private volatile long lastOverloadNanos;
  private volatile boolean isBacklogFull;
  private volatile boolean isClosed;

  /** Creates the pipeline and starts to replay {@code spool} through it. */
  public PacketPipeline(
      int gatewayId,
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      Spool spool,
      ByteBudget budget,
      int cacheCapacity,
      MeterRegistry registry) {
    this.spool = spool;
    this.budget = budget;
    client = cluster.getShardClient();
    scheduler = client.getScheduler();
    lastOverloadNanos = scheduler.getNowNanos() - SETTLEMENT_NANOS;
    confirmer = new DocumentConfirmer(cluster);
    packets =
        new PacketScheduler(
            cluster,
            workers,
            crypto,
            new VerdictTable(cacheCapacity),
            confirmer,
            new PacketMetrics(registry),
            () -> lastOverloadNanos = scheduler.getNowNanos());
    retrySchedule = new RetryAfterScheduler(scheduler.getNowNanos());
    reporter = new BacklogReporter(gatewayId, client, this::findOldestReceivedAtNanos);
    Gauge.builder("offpay.gateway.crypto.backlog", packets::getBacklogSeconds)
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("offpay.gateway.packets.active", packets::getActiveCount).register(registry);
    spool.startReplay(budget, this::isAvailable, this::replayPackets);
    scheduler.execute(this::checkTimeouts);
  }

  /**
   * Gives {@code sender} its results, once. Nothing cancels the work. The caller holds a lease of
   * the {@link ByteBudget} until then.
   */
  public void submitUpload(List<byte[]> uploadedPackets, Sender sender) {
    if (uploadedPackets.isEmpty()) {
      sender.handleResults(List.of(), 0);
      return;
    }
    Submission upload;
    synchronized (this) {
      upload =
          new Submission(
              uploadedPackets,
              scheduler.getNowNanos(),
              TimeUnit.MILLISECONDS.toNanos(sender.getTimeoutMillis()),
              completed -> finishUpload(completed, sender));
      uploads.put(upload, sender);
    }
    packets.submitPackets(upload);
  }

  /**
   * Returns whether the gateway must accept no connection. A client that disconnects cannot be
   * refused, so only this bounds the packets that the gateway has to settle for such clients.
   */
  public boolean isBacklogFull() {
    return isBacklogFull;
  }

  /** Returns the {@code Retry-After}, in seconds, of an upload that got no lease. */
  public long refuseUpload(int packetCount) {
    return retrySchedule.scheduleRetry(packetCount, scheduler.getNowNanos());
  }

  /**
   * Returns the time until {@code leadNanos} before the next partial batch, or 0 on a quiet
   * gateway.
   */
  public long getBatchDelayNanos(long leadNanos) {
    return client.getBatchingDelayNanos(PacketScheduler.BATCH_LEAD_NANOS + leadNanos);
  }

  private void checkTimeouts() {
    packets.refuseOverdueTasks();
    long nowNanos = scheduler.getNowNanos();
    boolean isFailingOver = client.isFailingOver();
    long backlogCount = spool.getByteCount(Partition.UNOPENED) / PacketHeader.PACKET_LENGTH;
    for (Map.Entry<Submission, Sender> upload : copyUploads().entrySet()) {
      backlogCount += upload.getValue().isConnected() ? 0 : upload.getKey().packets.size();
      upload.getKey().completeIfOverdue(nowNanos, isFailingOver);
    }
    ByteBudget.Lease probe = budget.createLease(WorkClass.UPLOAD);
    isBacklogFull =
        backlogCount > Math.max(MIN_BACKLOG_LIMIT, retrySchedule.getVerdictsPerSecond(nowNanos))
            || !probe.tryResize(TYPICAL_UPLOAD_BYTES);
    probe.release();
    if (!isClosed) {
      scheduler.scheduleTask(
          this::checkTimeouts, TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS));
    }
  }

  private void finishUpload(Submission upload, Sender sender) {
    if (upload.getVerdictCount() == upload.packets.size()) {
      sendResults(upload, sender, Set.of());
      return;
    }
    boolean isConnected = sender.isConnected();
    // An overloaded gateway could not serve the phone's return, so it does not answer pending.
    boolean isOverloaded = scheduler.getNowNanos() - lastOverloadNanos < SETTLEMENT_NANOS;
    spoolUndecided(
            upload,
            partition -> !isConnected || !(isOverloaded || partition.equals(Partition.UNOPENED)),
            Spool.Limit.CAPACITY)
        .thenAccept(spooledIndexes -> sendResults(upload, sender, spooledIndexes));
  }

  private void sendResults(Submission upload, Sender sender, Set<Integer> spooledIndexes) {
    UploadResult[] results = new UploadResult[upload.packets.size()];
    int refusedCount = 0;
    for (int index = 0; index < results.length; index++) {
      byte[] verdict = upload.getVerdict(index);
      if (verdict != null) {
        results[index] = new Decided(verdict);
      } else if (spooledIndexes.contains(index)) {
        results[index] = Undecided.PENDING;
      } else {
        results[index] = Undecided.RETRY;
        refusedCount += upload.getAwaitedPartition(index) == null ? 0 : 1;
      }
    }
    retrySchedule.recordVerdicts(upload.getVerdictCount(), scheduler.getNowNanos());
    synchronized (this) {
      uploads.remove(upload);
    }
    sender.handleResults(
        Arrays.asList(results), refusedCount == 0 ? 0 : refuseUpload(refusedCount));
  }

  private boolean isAvailable(Partition partition) {
    return partition.equals(Partition.UNCONFIRMED)
        ? confirmer.isAvailable()
        : partition.equals(Partition.UNOPENED) || client.isShardAvailable(partition.id());
  }

  /** A packet that waits for another partition moves there, so that it does not block this one. */
  private CompletableFuture<List<byte[]>> replayPackets(
      Partition partition, List<byte[]> spooledPackets, long receivedAtNanos) {
    if (spooledPackets.isEmpty()) {
      return CompletableFuture.completedFuture(spooledPackets);
    }
    CompletableFuture<Submission> completion = new CompletableFuture<>();
    Submission replay =
        new Submission(
            spooledPackets, receivedAtNanos, Submission.NO_TIMEOUT, completion::complete);
    packets.submitPackets(replay);
    Predicate<Partition> isDestination =
        awaited -> !awaited.equals(partition) && !awaited.equals(Partition.UNOPENED);
    return completion
        .thenCompose(unused -> spoolUndecided(replay, isDestination, Spool.Limit.NONE))
        .thenApply(
            movedIndexes ->
                IntStream.range(0, spooledPackets.size())
                    .filter(
                        index -> replay.getVerdict(index) == null && !movedIndexes.contains(index))
                    .mapToObj(spooledPackets::get)
                    .toList());
  }

  /** Spools the packets that await a destination, and returns the durable ones' indexes. */
  private CompletableFuture<Set<Integer>> spoolUndecided(
      Submission submission, Predicate<Partition> isDestination, Spool.Limit limit) {
    Map<Partition, List<Integer>> indexesByPartition = new HashMap<>();
    for (int index = 0; index < submission.packets.size(); index++) {
      Partition partition =
          requireNonNullElse(submission.getAwaitedPartition(index), Partition.UNOPENED);
      if (submission.getVerdict(index) == null && isDestination.test(partition)) {
        indexesByPartition.computeIfAbsent(partition, unused -> new ArrayList<>()).add(index);
      }
    }
    List<CompletableFuture<List<Integer>>> appends = new ArrayList<>();
    indexesByPartition.forEach(
        (partition, indexes) ->
            appends.add(
                spool
                    .appendPackets(
                        partition,
                        indexes.stream().map(submission.packets::get).toList(),
                        submission.receivedAtNanos,
                        limit)
                    .thenApply(isDurable -> isDurable ? indexes : List.of())));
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
          uploads.isEmpty()
              ? scheduler.getNowNanos()
              : uploads.keySet().iterator().next().receivedAtNanos;
    }
    for (Partition partition :
        List.of(Partition.UNOPENED, Partition.UNCONFIRMED, new Partition(shard))) {
      oldestNanos = spool.findOldestReceivedAtNanos(partition, oldestNanos);
    }
    return oldestNanos;
  }

  private synchronized Map<Submission, Sender> copyUploads() {
    return new LinkedHashMap<>(uploads);
  }

  /** Waits until the uploads in progress are answered or spooled. */
  @Override
  public void close() {
    reporter.stop();
    long deadlineMillis = scheduler.getNowMillis() + 2 * DEFAULT_TIMEOUT_MILLIS;
    try {
      while (!copyUploads().isEmpty() && scheduler.getNowMillis() < deadlineMillis) {
        Thread.sleep(CHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    isClosed = true;
  }
}
