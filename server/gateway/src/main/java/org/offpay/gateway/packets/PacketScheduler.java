package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.PacketMetrics.Handling;
import org.offpay.gateway.packets.PacketTask.Copy;
import org.offpay.protocol.PacketDigest;
import org.offpay.transport.Scheduler;

/**
 * Answers copies from the cache, joins concurrent ones, and forms the batches of the {@link
 * PacketProcessor}. It treats uploads and replays alike. Thread-safe, and has no thread of its own.
 */
final class PacketScheduler {
  /** The estimated work of a full batch. A partial one starts in time for the next dispatch. */
  private static final int BATCH_MICROS = 10_240;

  private static final long BATCH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final int LIBRARY_PACKET_MICROS = 80;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Workers workers;
  private final PacketCrypto crypto;
  private final VerdictTable cache;
  private final PacketProcessor processor;

  // Guarded by this.
  private final Map<PacketDigest, PacketTask> activeTasks = new HashMap<>();
  private final FairQueue queue;
  private List<Runnable> deferredActions = new ArrayList<>();
  private long queuedMicros;
  private int runningBatchCount;
  private boolean isFlushScheduled;
  private boolean isFlushing;
  private boolean isExpiryScheduled;

  PacketScheduler(
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      VerdictTable cache,
      ShardCircuitBreaker breaker,
      PacketMetrics metrics) {
    this.cluster = cluster;
    this.workers = workers;
    this.crypto = crypto;
    this.cache = cache;
    scheduler = cluster.getShardClient().getScheduler();
    queue = new FairQueue(workers.getThreadCount());
    processor = new PacketProcessor(cluster, workers, crypto, breaker, this::finishTasks, metrics);
  }

  /** Calls the submission's handler once every packet has a result. Nothing cancels the work. */
  void submitPackets(Submission submission) {
    int generation = getGeneration(cluster.getKeys());
    PacketDigest[] digests = new PacketDigest[submission.packets.size()];
    for (int index = 0; index < digests.length; index++) {
      digests[index] = PacketDigest.compute(submission.packets.get(index));
    }
    // A separate loop, so that the processor overlaps the table's cache misses.
    for (int index = 0; index < digests.length; index++) {
      submission.verdicts[index] = cache.findVerdict(digests[index], generation);
      submission.remainingCount += submission.verdicts[index] == null ? 1 : 0;
    }
    int missCount = submission.remainingCount;
    submission.countPackets(Handling.LOCAL_CACHE, digests.length - missCount);
    if (missCount == 0) {
      submission.completionHandler.accept(submission);
      return;
    }
    queueTasks(joinTasks(submission, digests));
  }

  /** Returns a number that changes when cached verdicts must be signed again. */
  private static int getGeneration(OnlineKeys keys) {
    return keys.getPublicKeys().getRevocations().size();
  }

  synchronized int getActiveCount() {
    return activeTasks.size();
  }

  /** Returns the estimated time in which all threads would verify the queued packets. */
  synchronized double getBacklogSeconds() {
    return queuedMicros / 1e6 / workers.getThreadCount();
  }

  private synchronized List<PacketTask> joinTasks(Submission submission, PacketDigest[] digests) {
    List<PacketTask> newTasks = new ArrayList<>(submission.remainingCount);
    long nowNanos = scheduler.getNowNanos();
    for (int index = 0; index < digests.length; index++) {
      if (submission.verdicts[index] == null) {
        PacketTask created =
            new PacketTask(
                submission.packets.get(index), digests[index], submission.receivedAtNanos);
        PacketTask task =
            Objects.requireNonNullElse(activeTasks.putIfAbsent(created.digest, created), created);
        Copy copy = task.addCopy(submission, index);
        if (task == created) {
          newTasks.add(task);
        } else if (task.isQueued) {
          // The task starts at the first turn of any of its copies.
          offerCopy(copy, nowNanos);
        }
      }
    }
    return newTasks;
  }

  private void queueTasks(List<PacketTask> tasks) {
    int ticketMicros =
        Math.min(LIBRARY_PACKET_MICROS, BATCH_MICROS / crypto.getPreferredBatchSize());
    long nowNanos = scheduler.getNowNanos();
    updateState(
        () -> {
          for (PacketTask task : tasks) {
            task.isQueued = true;
            task.costMicros = task.hasTicket() ? ticketMicros : LIBRARY_PACKET_MICROS;
            queuedMicros += task.costMicros;
            for (int index = task.copies.size() - 1; index >= 0; index--) {
              offerCopy(task.copies.get(index), nowNanos);
            }
          }
        });
  }

  private void offerCopy(Copy copy, long nowNanos) {
    if (!queue.offerCopy(copy, nowNanos)) {
      refuseCopy(copy);
    }
  }

  private void refuseCopy(Copy copy) {
    PacketTask task = copy.task;
    if (task.isQueued) {
      answerCopy(copy);
      task.removeCopy(copy);
      if (task.copies.isEmpty()) {
        queuedMicros -= task.costMicros;
        activeTasks.remove(task.digest);
      }
    }
  }

  /** Publishes the results of {@code tasks}, whose verdicts were signed with {@code keys}. */
  private void finishTasks(List<PacketTask> tasks, OnlineKeys keys) {
    int generation = getGeneration(keys);
    for (PacketTask task : tasks) {
      if (task.verdict != null) {
        cache.storeVerdict(task.digest, generation, task.verdict);
      }
    }
    updateState(
        () -> {
          for (PacketTask task : tasks) {
            activeTasks.remove(task.digest);
            task.copies.forEach(this::answerCopy);
          }
        });
  }

  private void answerCopy(Copy copy) {
    PacketTask task = copy.task;
    Submission submission = copy.submission;
    submission.verdicts[copy.index] = task.verdict;
    submission.countPackets(
        copy.equals(task.copies.get(0)) || task.isQueued ? task.handling : Handling.JOINED, 1);
    if (task.verdict == null) {
      submission
          .undecidedIndexes
          .computeIfAbsent(task.awaitedPartition, unused -> new ArrayList<>())
          .add(copy.index);
    }
    if (task.isRejected
        && FairQueue.recordRejection(copy)
        && activeTasks.size() > submission.remainingCount) {
      // Junk would otherwise keep every thread busy, and lengthen each step of the other requests.
      queue.removeCopies(submission, this::refuseCopy);
    }
    if (--submission.remainingCount == 0) {
      deferredActions.add(() -> submission.completionHandler.accept(submission));
    }
  }

  /** Runs {@code update} under the lock, starts the work that is due, and calls handlers after. */
  private void updateState(Runnable update) {
    List<Runnable> actions;
    synchronized (this) {
      update.run();
      scheduleFlush();
      while (runningBatchCount < workers.getThreadCount()
          && queuedMicros >= (isFlushing ? 1 : BATCH_MICROS)) {
        startBatch();
      }
      isFlushing &= queuedMicros > 0;
      scheduleExpiry();
      actions = deferredActions;
      deferredActions = new ArrayList<>();
    }
    actions.forEach(Runnable::run);
  }

  private void scheduleFlush() {
    if (queuedMicros > 0 && !isFlushing && !isFlushScheduled) {
      long delayNanos = cluster.getShardClient().getBatchingDelayNanos(BATCH_LEAD_NANOS);
      isFlushing = delayNanos == 0;
      isFlushScheduled = !isFlushing;
      if (isFlushScheduled) {
        scheduler.scheduleTask(() -> updateState(this::startFlush), delayNanos);
      }
    }
  }

  /** A packet can wait for its timeout only while all threads are busy. */
  private void scheduleExpiry() {
    if (!queue.isEmpty() && runningBatchCount == workers.getThreadCount() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      scheduler.scheduleTask(() -> updateState(this::expireCopies), FairQueue.TIMEOUT_NANOS / 10);
    }
  }

  private void startFlush() {
    isFlushScheduled = false;
    isFlushing = true;
  }

  private void expireCopies() {
    isExpiryScheduled = false;
    queue.removeExpiredCopies(scheduler.getNowNanos(), this::refuseCopy);
  }

  private void startBatch() {
    List<PacketTask> batch = new ArrayList<>();
    long initialMicros = queuedMicros;
    for (Copy copy;
        initialMicros - queuedMicros < BATCH_MICROS && (copy = queue.pollCopy()) != null; ) {
      PacketTask task = copy.task;
      if (task.isQueued) {
        task.isQueued = false;
        task.handling = Handling.PROCESSED;
        queuedMicros -= task.costMicros;
        batch.add(task);
      }
    }
    long costMicros = initialMicros - queuedMicros;
    runningBatchCount++;

    deferredActions.add(
        () ->
            workers.queueWork(
                costMicros,
                () -> {
                  processor.processBatch(batch);
                  updateState(() -> runningBatchCount--);
                }));
  }
}
