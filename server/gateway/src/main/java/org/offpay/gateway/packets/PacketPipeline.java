package org.offpay.gateway.packets;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.crypto.Workers;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.RemoteCopies;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.transport.Futures;
import org.offpay.transport.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry to the packet path. It submits uploads and spool files to the {@link PacketScheduler},
 * and keeps each {@link Upload} until its packets are decided or spooled. Thread-safe.
 */
public final class PacketPipeline implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PacketPipeline.class);

  /** Below the 5 s after which clients try another gateway. */
  public static final long DEFAULT_TIMEOUT_MILLIS = 4_500;

  /**
   * The time within which a phone that gets {@code pending} must be able to collect its receipt.
   */
  private static final long SETTLEMENT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The backlog of disconnected clients may hold this many packets, or a second's verdicts. */
  private static final long MIN_BACKLOG_LIMIT = 2_000;

  /** A backlog of this age takes most of the workers, so that it still settles within 30 s. */
  private static final long URGENT_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

  // There is spare capacity this long after an overload, while the workers' queue is this short.
  private static final long OVERLOAD_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final double MAX_IDLE_BACKLOG_SECONDS = 0.02;

  /** A process that has not run for this long was paused. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Checks this far apart show that uploads arrive faster than the scheduler can refuse them. */
  private static final long MAX_CHECK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long DISCARD_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TYPICAL_UPLOAD_BYTES = 32 << 10;
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** The client of one upload. Its methods are called on any thread, and must not block. */
  @FunctionalInterface
  public interface Sender {
    /**
     * Takes one result for each packet, in order.
     *
     * @param retryAfterSeconds 0 unless a packet was refused. A {@code RETRY} without it means that
     *     the packet is still in progress, or a copy that its shard had no time to look up.
     */
    void handleResults(List<UploadResult> results, long retryAfterSeconds);

    /** Returns false if the client can no longer learn of a refusal. */
    default boolean isConnected() {
      return true;
    }

    /**
     * Precedes the results of a refused upload. The sender runs {@code unreadHandler}, which keeps
     * {@code byteCount} bytes, if its client turns out to have left without reading them.
     */
    default void watchRefusal(int byteCount, Runnable unreadHandler) {}

    /** Returns the time after which the client gets the results that are ready, within 0.1 s. */
    default long getTimeoutMillis() {
      return DEFAULT_TIMEOUT_MILLIS;
    }
  }

  final Scheduler scheduler;
  final Spool spool;
  final RemoteCopies copies;
  final PacketMetrics metrics;

  private final ShardClient client;
  private final ByteBudget budget;
  private final DocumentConfirmer confirmer;
  private final PacketScheduler packets;
  private final RetryAfterScheduler retrySchedule;
  private final ShardProber prober;

  /** The uploads that still own packets. Guarded by this. */
  private final Set<Upload> uploads = new LinkedHashSet<>();

  private volatile long lastOverloadNanos;
  private volatile long lastCheckNanos;
  private volatile long lastLagQueryNanos;
  private volatile double backlogRatio;
  private volatile boolean isBudgetFull;
  private volatile boolean isStopping;
  private volatile boolean isClosing;
  private volatile boolean isClosed;

  /** The packets that exist only in memory, or -1 before the first count while closing. */
  private volatile long volatilePacketCount = -1;

  /** Creates the pipeline and starts to replay {@code spool} through it. */
  public PacketPipeline(
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      Spool spool,
      RemoteCopies copies,
      ByteBudget budget,
      int cacheCapacity,
      MeterRegistry registry) {
    this.spool = spool;
    this.copies = copies;
    this.budget = budget;
    client = cluster.getShardClient();
    scheduler = client.getScheduler();
    lastOverloadNanos = scheduler.getNowNanos() - SETTLEMENT_NANOS;
    metrics = new PacketMetrics(registry);
    confirmer = new DocumentConfirmer(cluster);
    packets =
        new PacketScheduler(
            cluster,
            workers,
            crypto,
            new VerdictTable(cacheCapacity),
            confirmer,
            metrics,
            this::recordOverload);
    retrySchedule = new RetryAfterScheduler(scheduler.getNowNanos());
    prober = new ShardProber(client);
    Gauge.builder("offpay.gateway.unreachable.shards", prober::countUnreachableShards)
        .register(registry);
    Gauge.builder("offpay.gateway.crypto.backlog", packets::getBacklogSeconds)
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("offpay.gateway.packets.active", packets::getActiveCount).register(registry);
    spool.startReplay(budget, this::isAvailable, this::replayPackets);
    scheduler.execute(this::checkTimeouts);
    logDiscardedPackets(0);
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
    Upload upload = new Upload(this, uploadedPackets, sender);
    synchronized (this) {
      uploads.add(upload);
    }
    if (isStopping) {
      for (int index = 0; index < uploadedPackets.size(); index++) {
        upload.submission.recordResult(index, null, Partition.UNOPENED, scheduler.getNowNanos());
      }
    } else {
      packets.submitPackets(upload.submission);
    }
  }

  /**
   * Returns whether the gateway must accept no connection. A client that disconnects cannot be
   * refused, so only this bounds the packets that the gateway has to settle for such clients.
   */
  public boolean isBacklogFull() {
    return isBacklogFull(1);
  }

  /** Like {@link #isBacklogFull()}, but counts only {@code share} of those packets. */
  public boolean isBacklogFull(double share) {
    return isBudgetFull || share * backlogRatio > 1;
  }

  /**
   * Returns whether datagrams must be refused without entering the pipeline, because an overload
   * delays the answers and the spooling of the uploads in it. A pause of the process does not
   * count.
   */
  public boolean isLagging() {
    long nowNanos = scheduler.getNowNanos();
    if (nowNanos - lastLagQueryNanos >= MIN_PAUSE_NANOS
        && nowNanos - lastCheckNanos >= MIN_PAUSE_NANOS) {
      lastCheckNanos = nowNanos;
    }
    lastLagQueryNanos = nowNanos;
    return isOverloaded() && nowNanos - lastCheckNanos > MAX_CHECK_GAP_NANOS;
  }

  /** Counts the shards that have not answered since the start or a timeout. */
  public int countUnreachableShards() {
    return prober.countUnreachableShards();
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

  /** Replays packets that another machine keeps, and returns whether each is decided. */
  public CompletableFuture<Boolean> replayCopies(List<byte[]> copiedPackets) {
    return copiedPackets.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : submitReplay(copiedPackets).thenApply(replay -> !replay.hasDeferredPackets());
  }

  public ByteBudget getBudget() {
    return budget;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Returns whether an upload has been shed so recently that a returning phone may be too. */
  boolean isOverloaded() {
    return scheduler.getNowNanos() - lastOverloadNanos < SETTLEMENT_NANOS;
  }

  /** Returns whether a replay of {@code partition} can make progress now. */
  boolean isAvailable(Partition partition) {
    if (partition.equals(Partition.REFUSED)) {
      return scheduler.getNowNanos() - lastOverloadNanos >= OVERLOAD_RECOVERY_NANOS
          && packets.getBacklogSeconds() < MAX_IDLE_BACKLOG_SECONDS;
    }
    return partition.equals(Partition.UNCONFIRMED)
        ? confirmer.isAvailable()
        : partition.equals(Partition.UNOPENED) || client.isShardAvailable(partition.id());
  }

  /** Gives refused packets, whose sender has missed the refusal, the priority of a hang-up. */
  void spoolUnreadRefusal(List<byte[]> refusedPackets) {
    ByteBudget.Lease lease = budget.createLease(WorkClass.UPLOAD);
    lease.forceResize((long) refusedPackets.size() * PacketHeader.PACKET_LENGTH);
    spool
        .appendPackets(Partition.UNOPENED, refusedPackets, Spool.Limit.DISK)
        .thenRun(lease::release);
  }

  /** Returns the partition of a packet in progress: its shard's, once it has been opened. */
  Partition findPartition(byte[] packet) {
    return packets.findPartition(packet);
  }

  void recordVerdicts(int verdictCount) {
    retrySchedule.recordVerdicts(verdictCount, scheduler.getNowNanos());
  }

  synchronized void removeUpload(Upload upload) {
    uploads.remove(upload);
  }

  /** Submits at least one packet that must not be shed, and completes when each has a result. */
  CompletableFuture<Submission> submitReplay(List<byte[]> replayedPackets) {
    CompletableFuture<Submission> completion = new CompletableFuture<>();
    Submission replay =
        new Submission(
            replayedPackets, scheduler.getNowNanos(), Submission.NO_TIMEOUT, completion::complete);
    packets.submitPackets(replay);
    return completion;
  }

  private void recordOverload() {
    lastOverloadNanos = scheduler.getNowNanos();
  }

  private void checkTimeouts() {
    lastCheckNanos = scheduler.getNowNanos();
    packets.refuseOverdueTasks();
    boolean wasClosing = isClosing;
    // A failover soon gives its shard's packets a verdict or pending, which is worth the wait.
    boolean skipsStragglers = !client.isFailingOver();
    List<Upload> current = copyUploads();
    for (Upload upload : current) {
      if (!upload.awaitsOnlyAppends()) {
        upload.updateState(skipsStragglers);
      }
    }
    if (wasClosing) {
      volatilePacketCount = current.stream().mapToLong(Upload::countVolatilePackets).sum();
    }
    long backlogCount =
        (spool.getBacklogBytes(Partition.UNOPENED) + spool.getAdoptedBytes())
            / PacketHeader.PACKET_LENGTH;
    packets.setReplayUrgent(backlogCount > 0 && isBacklogOld());
    double verdictsPerSecond = retrySchedule.getVerdictsPerSecond(scheduler.getNowNanos());
    ByteBudget.Lease probe = budget.createLease(WorkClass.UPLOAD);
    backlogRatio = backlogCount / Math.max(MIN_BACKLOG_LIMIT, verdictsPerSecond);
    isBudgetFull = !probe.tryResize(TYPICAL_UPLOAD_BYTES);
    probe.release();
    if (!isClosed) {
      scheduler.scheduleTask(
          this::checkTimeouts, TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS));
    }
  }

  private boolean isBacklogOld() {
    return spool.getAdoptedBytes() > 0
        || spool.getAgeNanos(Partition.UNOPENED) > URGENT_BACKLOG_NANOS;
  }

  private void logDiscardedPackets(long loggedCount) {
    long discardedCount = metrics.getDiscardedCount();
    if (discardedCount > loggedCount) {
      logger.warn(
          "The spool could not keep {} refused packets; their senders must upload them again",
          discardedCount - loggedCount);
    }
    if (!isClosed) {
      scheduler.scheduleTask(() -> logDiscardedPackets(discardedCount), DISCARD_LOG_INTERVAL_NANOS);
    }
  }

  private CompletableFuture<List<byte[]>> replayPackets(
      Partition partition, List<byte[]> spooledPackets) {
    if (spooledPackets.isEmpty()) {
      return CompletableFuture.completedFuture(spooledPackets);
    }
    return submitReplay(spooledPackets).thenCompose(replay -> moveUndecided(replay, partition));
  }

  /**
   * Moves the packets that wait for another partition there, so that they do not block {@code
   * source}, and returns the undecided packets that remain.
   */
  private CompletableFuture<List<byte[]>> moveUndecided(Submission replay, Partition source) {
    Spool.Limit limit = source.equals(Partition.REFUSED) ? Spool.Limit.CAPACITY : Spool.Limit.NONE;
    List<CompletableFuture<List<byte[]>>> remainders = new ArrayList<>();
    replay
        .groupUndecided(replay::getAwaitedPartition)
        .forEach(
            (awaited, indexes) -> {
              List<byte[]> group = replay.selectPackets(indexes);
              if (awaited.equals(source) || awaited.equals(Partition.UNOPENED)) {
                remainders.add(CompletableFuture.completedFuture(group));
                return;
              }
              remainders.add(
                  spool
                      .appendPackets(awaited, group, limit)
                      .thenCombine(
                          source.equals(Partition.UNOPENED)
                              ? copyMovedPackets(awaited, group)
                              : CompletableFuture.completedFuture(false),
                          (isDurable, isCopied) -> isDurable)
                      .thenApply(isDurable -> isDurable ? List.of() : group));
            });
    return Futures.collectResults(remainders)
        .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
  }

  /** Replaces the copy that packets have in {@link Partition#UNOPENED}. The result never fails. */
  private CompletableFuture<Boolean> copyMovedPackets(Partition target, List<byte[]> moved) {
    return CompletableFuture.completedFuture(target)
        .thenComposeAsync(
            partition ->
                spool.hasRoom(partition, List.of(), Spool.Limit.CAPACITY)
                    ? copies.storePackets(partition, moved)
                    : CompletableFuture.completedFuture(false),
            scheduler)
        .exceptionally(error -> false);
  }

  private synchronized List<Upload> copyUploads() {
    return List.copyOf(uploads);
  }

  /** From now on, every undecided packet is spooled at once, and new uploads only spooled. */
  public void prepareStop() {
    isStopping = true;
  }

  /** Spools the packets in progress. Close the listeners first. */
  @Override
  public void close() {
    prober.stop();
    prepareStop();
    isClosing = true;
    long deadlineMillis = scheduler.getNowMillis() + 2 * DEFAULT_TIMEOUT_MILLIS;
    try {
      while (!copyUploads().isEmpty() && volatilePacketCount != 0) {
        if (scheduler.getNowMillis() >= deadlineMillis) {
          logger.error(
              "Stopping loses {} undecided packets that the spool could not take",
              volatilePacketCount);
          break;
        }
        Thread.sleep(CHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    isClosed = true;
  }
}
