package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.crypto.Workers;
import org.offpay.gateway.packets.PacketEntry.State;
import org.offpay.gateway.packets.PacketMetrics.Handling;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.RemoteCopies;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.transport.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry to the packet path. Its public methods are thread-safe: they answer what the cache has,
 * and pass the rest to the intake's thread, which owns all other state and runs the timers.
 */
public final class Intake implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Intake.class);

  /** Below the 5 s after which clients try another gateway. */
  public static final long DEFAULT_TIMEOUT_MILLIS = 4_500;

  /** The inbox is read this long before the next dispatch, or once it holds a batch. */
  private static final long BATCH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final int BATCH_PACKETS = 256;

  /** Refused uploads hold no lease of the byte budget, so this bounds them. */
  private static final int MAX_INBOX_PACKETS = 1 << 16;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long DISCARD_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long REFUSAL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double MIN_RETRIES_PER_SECOND = 5_000;

  /** Prompt repetitions of deferred copies would sustain their shard's overload. */
  private static final long DEFERRED_RETRY_AFTER_SECONDS = 20;

  /** {@code checkNanos} is when the upload may next be answered without all of its results. */
  private record Upload(
      Submission submission, boolean isRefused, long deadlineNanos, long checkNanos) {}

  /** What other threads may know of the intake's state, as of its last check. */
  private record Status(int entryCount, double backlogSeconds, boolean isRefusing) {}

  private final Cluster cluster;
  private final ShardClient client;
  private final Spool spool;
  private final Scheduler owner;
  private final PacketMetrics metrics;
  private final VerdictTable cache;
  private final RetryAfterScheduler retrySchedule;
  private final ShardProber prober;
  private final Queue<Upload> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inboxPacketCount = new AtomicInteger();
  private volatile Status status = new Status(0, 0, false);

  // Confined to the intake's thread.
  private final PacketRouter router;
  private final SpoolReplayer replayer;
  private final Queue<Upload> waitingUploads =
      new PriorityQueue<>(Comparator.comparingLong(Upload::checkNanos));
  private final LagDetector lagDetector;

  /** Starts to replay {@code spool}, whose owner becomes the intake's thread. */
  public Intake(
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      Spool spool,
      RemoteCopies copies,
      int cacheCapacity,
      MeterRegistry registry) {
    this.cluster = cluster;
    this.spool = spool;
    client = cluster.getShardClient();
    owner = spool.getOwner();
    metrics = new PacketMetrics(registry);
    cache = new VerdictTable(cacheCapacity);
    EntrySpooler spooler =
        new EntrySpooler(spool, copies, new RefusalTable(2 * cacheCapacity), metrics);
    router = new PacketRouter(cluster, workers, crypto, cache, spooler);
    lagDetector = new LagDetector(owner, client.getScheduler());
    replayer = new SpoolReplayer(spool, router);
    retrySchedule = new RetryAfterScheduler(owner.getNowNanos(), MIN_RETRIES_PER_SECOND);
    prober = new ShardProber(client);
    Gauge.builder("offpay.gateway.unreachable.shards", prober::countUnreachableShards)
        .register(registry);
    Gauge.builder("offpay.gateway.crypto.backlog", () -> status.backlogSeconds())
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("offpay.gateway.packets.active", () -> status.entryCount()).register(registry);
    owner.execute(this::checkTimeouts);
    logDiscardedPackets(0);
  }

  /**
   * Gives {@code sender} one answer, on any thread, at most 0.1 s after {@code timeoutMillis}.
   * Nothing cancels the work. The caller holds a lease of the byte budget until the answer.
   */
  public void submitUpload(
      List<byte[]> packets, long timeoutMillis, Consumer<UploadAnswer> sender) {
    long nowNanos = owner.getNowNanos();
    Submission submission =
        new Submission(
            KeyedPacket.computeKeys(packets),
            null,
            nowNanos,
            finished -> sender.accept(createAnswer(finished)));
    int generation = PacketRouter.getGeneration(cluster.getKeys());
    int missCount = submission.findCachedVerdicts(cache, generation, nowNanos);
    client.recordCopies(packets.size() - missCount);
    if (missCount == 0) {
      metrics.countUploads(Handling.LOCAL_CACHE, packets.size());
      submission.finish();
      return;
    }
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    long checkNanos = nowNanos + Math.min(timeoutNanos, Submission.STRAGGLER_TIMEOUT_NANOS);
    queueUpload(new Upload(submission, false, nowNanos + timeoutNanos, checkNanos));
  }

  /** Answers an upload that got no lease, and keeps its packets. */
  public UploadAnswer refuseUpload(List<byte[]> packets) {
    keepRefusedPackets(packets);
    return new UploadAnswer(
        Collections.nCopies(packets.size(), Undecided.RETRY),
        scheduleRetry(packets.size()),
        RefusalScope.GATEWAY);
  }

  /** Passes packets that got no lease to the overflow log, or counts them as discarded. */
  public void keepRefusedPackets(List<byte[]> packets) {
    if (inboxPacketCount.get() >= MAX_INBOX_PACKETS) {
      metrics.countDiscarded(packets.size());
    } else if (!packets.isEmpty()) {
      long nowNanos = owner.getNowNanos();
      Submission submission =
          new Submission(KeyedPacket.computeKeys(packets), null, nowNanos, unused -> {});
      queueUpload(new Upload(submission, true, nowNanos, nowNanos));
    }
  }

  /** Returns the {@code Retry-After}, in seconds, of packets that this gateway refuses. */
  public long scheduleRetry(int packetCount) {
    return retrySchedule.scheduleRetry(packetCount, owner.getNowNanos());
  }

  /** Returns whether the gateway's own capacity has caused a refusal within the last second. */
  public boolean isRefusingForItself() {
    return status.isRefusing();
  }

  public int countUnreachableShards() {
    return prober.countUnreachableShards();
  }

  /**
   * Returns the time until {@code leadNanos} before the next partial batch, or 0 on a quiet
   * gateway.
   */
  public long getBatchDelayNanos(long leadNanos) {
    return client.getBatchingDelayNanos(BATCH_LEAD_NANOS + leadNanos);
  }

  /** From now on, every undecided packet is in the journal, and new uploads only go there. */
  public void prepareStop() {
    owner.execute(router::prepareStop);
  }

  /** Waits until every undecided packet is durable. Close the listeners first. */
  @Override
  public void close() {
    prober.stop();
    prepareStop();
    CompletableFuture<Long> unwrittenBytes = new CompletableFuture<>();
    long deadlineNanos =
        owner.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(2 * DEFAULT_TIMEOUT_MILLIS);
    owner.execute(() -> waitForSpool(deadlineNanos, unwrittenBytes));
    long lostBytes =
        unwrittenBytes
            .completeOnTimeout(0L, 3 * DEFAULT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (lostBytes > 0) {
      logger.error("Stopping loses {} bytes of packets that the spool could not write", lostBytes);
    }
  }

  /** Starts to replay the packets that any gateway has stored on the nodes. */
  public void startCopyReplay(int gatewayId) {
    owner.execute(new CopyReplayer(gatewayId, client, owner, replayer)::pollNodes);
  }

  /** Call its methods on the intake's thread. */
  CopyReplayer.Target getReplayTarget() {
    return replayer;
  }

  /** Wakes the intake's thread once for each batch. */
  private void queueUpload(Upload upload) {
    int packetCount = upload.submission().packets.size();
    inbox.add(upload);
    int previousCount = inboxPacketCount.getAndAdd(packetCount);
    if (previousCount < BATCH_PACKETS && previousCount + packetCount >= BATCH_PACKETS) {
      owner.execute(this::readInbox);
    } else if (previousCount == 0) {
      owner.scheduleTask(this::readInbox, getBatchDelayNanos(0));
    }
  }

  private void readInbox() {
    // An upload is counted after it was added, so this takes at least the counted ones.
    int countedPackets = inboxPacketCount.getAndSet(0);
    Upload oldest = inbox.peek();
    if (countedPackets == 0 || oldest == null) {
      return;
    }
    long waitNanos = owner.getNowNanos() - oldest.submission().receivedAtNanos;
    client.getStageTimers().recordStage(Stage.OPEN_QUEUE, waitNanos);
    for (int remaining = inbox.size(); remaining > 0; remaining--) {
      Upload upload = inbox.remove();
      router.addSubmission(upload.submission(), upload.isRefused());
      if (!upload.submission().isFinished()) {
        waitingUploads.add(upload);
      }
    }
    router.startBatches();
  }

  private void checkTimeouts() {
    long nowNanos = owner.getNowNanos();
    router.checkTimeouts();
    while (!waitingUploads.isEmpty() && nowNanos - waitingUploads.element().checkNanos() >= 0) {
      Upload upload = waitingUploads.remove();
      Submission submission = upload.submission();
      if (nowNanos - upload.deadlineNanos() >= 0
          || (submission.hasStragglers(nowNanos) && !awaitsFailover(submission))) {
        router.journalAdmittedEntries(submission);
        submission.finish();
      } else if (!submission.isFinished()) {
        waitingUploads.add(new Upload(submission, false, upload.deadlineNanos(), nowNanos + 1));
      }
    }
    replayer.requestReplays();
    status =
        new Status(
            router.getEntryCount(),
            router.queue.getBacklogSeconds(),
            lagDetector.isLagging()
                || router.queue.getNanosSinceOverload(nowNanos) < REFUSAL_REPORT_NANOS);
    lagDetector.startProbe(router.getEntryCount() > 0);
    owner.scheduleTask(this::checkTimeouts, CHECK_INTERVAL_NANOS);
  }

  /** A failover soon gives its shard's packets a verdict or pending, which is worth the wait. */
  private static boolean awaitsFailover(Submission submission) {
    for (PacketEntry entry : submission.entries) {
      if (entry != null
          && entry.state == State.ADMITTED
          && entry.admission != null
          && entry.admission.isDown()) {
        return true;
      }
    }
    return false;
  }

  /** Runs on the intake's thread, unless the cache had every verdict. */
  private UploadAnswer createAnswer(Submission submission) {
    long nowNanos = owner.getNowNanos();
    List<UploadResult> results = new ArrayList<>(submission.entries.length);
    Map<ShardAdmission, Integer> refusedCountsByShard = new HashMap<>();
    int refusedCount = 0;
    int verdictCount = 0;
    long shardDelaySeconds = 0;
    for (int index = 0; index < submission.entries.length; index++) {
      PacketEntry entry = submission.entries[index];
      if (entry == null || entry.state == State.DECIDED) {
        byte[] verdict = entry == null ? submission.cachedVerdicts[index] : entry.verdict;
        results.add(new Decided(requireNonNull(verdict)));
        verdictCount++;
        continue;
      }
      results.add(entry.state == State.PENDING ? Undecided.PENDING : Undecided.RETRY);
      switch (entry.state) {
        // Its shard may still refuse an unopened packet, so the gateway promises nothing yet.
        case UNOPENED, REFUSED_BY_GATEWAY -> refusedCount++;
        case REFUSED_BY_SHARD ->
            refusedCountsByShard.merge(requireNonNull(entry.admission), 1, Integer::sum);
        case DEFERRED -> {
          if (requireNonNull(entry.admission).wasOverloaded(nowNanos)) {
            shardDelaySeconds = DEFERRED_RETRY_AFTER_SECONDS;
          }
        }
        case ADMITTED, SPOOLED, PENDING, DECIDED -> {}
      }
    }
    retrySchedule.recordVerdicts(verdictCount, nowNanos);
    for (Map.Entry<ShardAdmission, Integer> refusal : refusedCountsByShard.entrySet()) {
      long delaySeconds =
          refusal.getKey().retrySchedule.scheduleRetry(refusal.getValue(), nowNanos);
      shardDelaySeconds = Math.max(shardDelaySeconds, delaySeconds);
    }
    if (refusedCount > 0) {
      long delaySeconds = Math.max(shardDelaySeconds, scheduleRetry(refusedCount));
      return new UploadAnswer(results, delaySeconds, RefusalScope.GATEWAY);
    }
    if (shardDelaySeconds == 0) {
      return new UploadAnswer(results, 0, null);
    }
    return new UploadAnswer(
        results,
        shardDelaySeconds,
        lagDetector.isLagging() ? RefusalScope.GATEWAY : RefusalScope.SHARD);
  }

  private void waitForSpool(long deadlineNanos, CompletableFuture<Long> unwrittenBytes) {
    readInbox();
    if (spool.getUnwrittenBytes() == 0 || owner.getNowNanos() - deadlineNanos >= 0) {
      unwrittenBytes.complete(spool.getUnwrittenBytes());
    } else {
      owner.scheduleTask(() -> waitForSpool(deadlineNanos, unwrittenBytes), BATCH_LEAD_NANOS);
    }
  }

  private void logDiscardedPackets(long loggedCount) {
    long discardedCount = metrics.getDiscardedCount();
    if (discardedCount > loggedCount) {
      logger.warn(
          "The spool could not keep {} refused packets; their senders must upload them again",
          discardedCount - loggedCount);
    }
    owner.scheduleTask(() -> logDiscardedPackets(discardedCount), DISCARD_LOG_INTERVAL_NANOS);
  }
}
