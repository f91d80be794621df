package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.Workers;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.PacketMetrics.Handling;
import org.offpay.gateway.spool.Partition;
import org.offpay.transport.Scheduler;

/**
 * Answers copies from the cache, joins concurrent ones, and forms the batches of the {@link
 * PacketProcessor}. Thread-safe, and has no thread of its own.
 */
final class PacketScheduler {
  /** A partial batch starts this long before the next dispatch. */
  static final long BATCH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Within about this many packets, {@link #junkSurplus} follows a change of the backlog. */
  private static final int MAX_JUNK_SURPLUS = 1_024;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Workers workers;

  private final VerdictTable cache;
  private final PacketMetrics metrics;
  private final PacketProcessor processor;

  // Guarded by this.
  private final Map<PacketKey, PacketTask> startedTasks = new HashMap<>();
  private final VerificationQueue queue;
  private int runningBatchCount;
  private boolean isFlushScheduled;
  private boolean isFlushing;

  /** The recently replayed packets that were rejected, less the others. */
  private int junkSurplus;

  /** {@code overloadListener} runs when the workers or a shard lack the capacity for an upload. */
  PacketScheduler(
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      VerdictTable cache,
      DocumentConfirmer confirmer,
      PacketMetrics metrics,
      Runnable overloadListener) {
    this.cluster = cluster;
    this.workers = workers;

    this.cache = cache;
    this.metrics = metrics;

    scheduler = cluster.getShardClient().getScheduler();
    queue = new VerificationQueue(scheduler.getNowNanos(), overloadListener);
    processor =
        new PacketProcessor(
            cluster, workers, crypto, confirmer, this::finishTasks, overloadListener, metrics);
  }

  /** Gives each packet a result. Nothing cancels the work. */
  void submitPackets(Submission submission) {
    int generation = getGeneration(cluster.getKeys());
    long nowNanos = scheduler.getNowNanos();
    PacketKey[] keys = new PacketKey[submission.packets.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = PacketKey.compute(submission.packets.get(index));
    }
    // A separate loop, so that the processor overlaps the table's cache misses.
    Queue<PacketTask> misses = new ArrayDeque<>(keys.length);
    for (int index = 0; index < keys.length; index++) {
      byte[] verdict = cache.findVerdict(keys[index], generation, nowNanos);
      if (verdict == null) {
        misses.add(new PacketTask(submission, index, keys[index]));
      } else {
        submission.recordResult(index, verdict, Partition.UNOPENED, nowNanos);
      }
    }
    metrics.countUploads(submission, Handling.LOCAL_CACHE, keys.length - misses.size());
    cluster.getShardClient().recordCopies(keys.length - misses.size());
    if (!misses.isEmpty()) {
      queueTasks(misses, nowNanos);
    }
  }

  /** Refuses the uploads that have waited too long for a worker. */
  void refuseOverdueTasks() {
    long nowNanos = scheduler.getNowNanos();
    List<PacketTask> overdue;
    synchronized (this) {
      // With an idle thread, packets wait only for the next batch.
      overdue =
          runningBatchCount < workers.getThreadCount()
              ? List.of()
              : queue.removeOverdueTasks(nowNanos);
    }
    for (PacketTask task : overdue) {
      metrics.countUploads(task.submission, Handling.REFUSED, 1);
      task.submission.recordResult(task.index, null, Partition.UNOPENED, nowNanos);
    }
  }

  /** See {@link PacketPipeline#findPartition}. */
  Partition findPartition(byte[] packet) {
    PacketKey key = PacketKey.compute(packet);
    synchronized (this) {
      PacketTask task = startedTasks.get(key);
      return task == null || task.shard < 0 ? Partition.UNOPENED : new Partition(task.shard);
    }
  }

  /** A backlog that is mostly junk never becomes urgent. */
  synchronized void setReplayUrgent(boolean isUrgent) {
    queue.isReplayUrgent = isUrgent && junkSurplus <= 0;
  }

  synchronized int getActiveCount() {
    return startedTasks.size();
  }

  /** Returns the estimated time in which all threads would open the queued packets. */
  synchronized double getBacklogSeconds() {
    return queue.getQueuedMicros() / 1e6 / workers.getThreadCount();
  }

  /** Returns a number that changes when cached verdicts must be signed again. */
  private static int getGeneration(OnlineKeys keys) {
    return keys.getPublicKeys().getRevocations().size();
  }

  private synchronized void queueTasks(Queue<PacketTask> tasks, long nowNanos) {
    tasks.removeIf(task -> joinTask(startedTasks.get(task.key), task));
    queue.addTasks(tasks, nowNanos);
    startDueBatches();
  }

  /** Makes {@code copy} wait for {@code started}, unless that is null. */
  private boolean joinTask(@Nullable PacketTask started, PacketTask copy) {
    if (started != null) {
      started.addCopy(copy);
      metrics.countUploads(copy.submission, Handling.JOINED, 1);
    }
    return started != null;
  }

  private void startDueBatches() {
    if (queue.getQueuedMicros() > 0 && !isFlushing && !isFlushScheduled) {
      long delayNanos = cluster.getShardClient().getBatchingDelayNanos(BATCH_LEAD_NANOS);
      isFlushing = delayNanos == 0;
      isFlushScheduled = !isFlushing;
      if (isFlushScheduled) {
        scheduler.scheduleTask(this::startFlush, delayNanos);
      }
    }
    while (runningBatchCount < workers.getThreadCount()
        && queue.getQueuedMicros() >= (isFlushing ? 1 : VerificationQueue.BATCH_MICROS)) {
      startBatch();
    }
    isFlushing &= queue.getQueuedMicros() > 0;
  }

  private synchronized void startFlush() {
    isFlushScheduled = false;
    isFlushing = true;
    startDueBatches();
  }

  private void startBatch() {
    List<PacketTask> taken = new ArrayList<>();
    long takenMicros = queue.takeBatch(taken::add);
    int generation = getGeneration(cluster.getKeys());
    long nowNanos = scheduler.getNowNanos();
    List<PacketTask> batch = new ArrayList<>(taken.size());
    List<PacketTask> cached = new ArrayList<>();
    for (PacketTask task : taken) {
      // A packet that is spooled while in progress is queued twice, and is opened once.
      task.verdict =
          task.submission.isSpooled ? cache.findVerdict(task.key, generation, nowNanos) : null;
      if (task.verdict != null) {
        metrics.countUploads(task.submission, Handling.LOCAL_CACHE, 1);
        cached.add(task);
      } else if (!joinTask(startedTasks.putIfAbsent(task.key, task), task)) {
        metrics.countUploads(task.submission, Handling.PROCESSED, 1);
        batch.add(task);
      }
    }
    if (!cached.isEmpty()) {
      scheduler.execute(() -> cached.forEach(task -> publishResult(task, nowNanos)));
    }
    if (!batch.isEmpty()) {
      runningBatchCount++;
      long costMicros = takenMicros * batch.size() / taken.size();
      Runnable work =
          () -> {
            processor.processBatch(batch);
            finishBatch();
          };
      workers.queueWork(
          costMicros, isFlushing ? cluster.getShardClient().holdDispatchFor(work) : work);
    }
  }

  private synchronized void finishBatch() {
    runningBatchCount--;
    startDueBatches();
  }

  /** Publishes the results of {@code tasks}, whose verdicts were signed with {@code keys}. */
  private void finishTasks(List<PacketTask> tasks, OnlineKeys keys) {
    int generation = getGeneration(keys);
    long nowNanos = scheduler.getNowNanos();
    for (PacketTask task : tasks) {
      if (task.verdict != null && task.verdict != PacketTask.DEFERRED) {
        cache.storeVerdict(task.key, generation, task.verdict, nowNanos);
      }
    }
    synchronized (this) {
      for (PacketTask task : tasks) {
        startedTasks.remove(task.key);
        if (task.submission.isSpooled) {
          junkSurplus += task.shard < 0 ? 1 : -1;
        }
      }
      junkSurplus = Math.max(-MAX_JUNK_SURPLUS, Math.min(MAX_JUNK_SURPLUS, junkSurplus));
    }
    tasks.forEach(task -> publishResult(task, nowNanos));
  }

  private void publishResult(PacketTask task, long nowNanos) {
    for (PacketTask copy = task; copy != null; copy = copy.nextCopy) {
      copy.submission.recordResult(copy.index, task.verdict, task.awaitedPartition, nowNanos);
    }
  }
}
