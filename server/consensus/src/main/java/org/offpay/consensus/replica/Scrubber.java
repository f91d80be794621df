package org.offpay.consensus.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.snapshot.SnapshotIntegrity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a running replica's files again and again on its own thread, and repairs them: the vote and
 * the manifest from memory, the log by compacting it, and a shared file or the whole snapshot from
 * another member or, failing that, from parity.
 */
final class Scrubber {
  private static final Logger logger = LoggerFactory.getLogger(Scrubber.class);

  /** A pass or a failed repair is followed by a pause of this multiple of its duration. */
  private static final int PAUSE_FACTOR = 10;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long SNAPSHOT_TIMEOUT_SECONDS = 30;
  private static final long DAMAGE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Shorter delays accumulate, because a wake-up costs more than a small read. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final SnapshotIntegrity integrity;
  private final ActiveReplica<?> replica;
  private final ReplicatedStateMachine<?> stateMachine;
  private final ScrubRateLimiter rateLimiter;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private long nextRepairNanos = System.nanoTime();

  Scrubber(
      ReplicaContext context,
      ReplicaStorage storage,
      ActiveReplica<?> replica,
      ReplicatedStateMachine<?> stateMachine,
      ScrubRateLimiter rateLimiter) {
    this.context = context;
    this.storage = storage;
    this.integrity = storage.getIntegrity();
    this.replica = replica;
    this.stateMachine = stateMachine;
    this.rateLimiter = rateLimiter;
    context.stopRequest().thenRun(stopSignal::countDown);
  }

  /** Throws {@link CancellationException} when the replica stops. */
  void scrubUntilStopped() throws IOException {
    long nextPassNanos = System.nanoTime() + MIN_PAUSE_NANOS;
    while (true) {
      // A start or a download by another member may also have found damage.
      repairSnapshotIfDue();
      long nowNanos = System.nanoTime();
      if (nowNanos - nextPassNanos >= 0) {
        scrubFiles();
        nextPassNanos = computePauseEnd(nowNanos);
      }
      sleepNanos(DAMAGE_POLL_NANOS);
    }
  }

  private void scrubFiles() throws IOException {
    if (storage.getVotes().repairFile()) {
      recordRepair("rewritten its damaged vote file");
    }
    if (integrity.repairManifest()) {
      recordRepair("rewritten its damaged snapshot manifest");
    }
    storage
        .getLog()
        .findDamage(replica.getStatus().appliedIndex(), this::limitRate)
        .ifPresent(this::repairLog);
    stateMachine.scrubFiles(this::limitRate);
    List<String> names = new ArrayList<>(integrity.listFiles());
    // Otherwise a replica that restarts more often than a pass ends would never read the last
    // files.
    Collections.shuffle(names);
    for (String name : names) {
      integrity.scrubFile(name, this::limitRate);
      repairSnapshotIfDue();
    }
    if (!integrity.hasDamage()) {
      storage.getReplacer().deletePrefetchedFiles();
    }
    context.repairCounters().recordPass();
  }

  /** The state machine has applied the damaged entry, so snapshots make it obsolete. */
  private void repairLog(IOException damage) {
    logger.error(
        "The log of group {} is damaged: {}", context.options().groupId(), damage.toString());
    while (storage.getLog().hasDamage()) {
      sleepNanos(DAMAGE_POLL_NANOS);
      saveSnapshot();
    }
    recordRepair("compacted the damaged part of its log");
  }

  private void repairSnapshotIfDue() throws IOException {
    long startNanos = System.nanoTime();
    if (!integrity.hasDamage() || startNanos - nextRepairNanos < 0) {
      return;
    }
    storage.getFetcher().fetchFiles(replica.listSourceIds());
    if (!integrity.hasDamage()) {
      return;
    }
    // The state machine may hold an intact copy of the file, or may no longer need it.
    saveSnapshot();
    integrity.verifyFiles(integrity.listDamagedFiles());
    if (!integrity.hasDamage()) {
      recordRepair("replaced its damaged snapshot with a new one");
    } else if (prefetchSnapshot()) {
      context
          .failureHandler()
          .failReplica(new IOException("the replica must restart to replace its damaged snapshot"));
      throw new CancellationException();
    } else if (integrity.repairFromParity()) {
      recordRepair("repaired its damaged snapshot from parity");
    }
    nextRepairNanos = computePauseEnd(startNanos);
  }

  private boolean prefetchSnapshot() throws IOException {
    try {
      return storage.getReplacer().prefetchSnapshot(replica.getMembers().getAllIds());
    } catch (IOException e) {
      // The disk may be too small for two snapshots, and the log needs the space.
      logger.error("Cannot store a snapshot to repair group {}", context.options().groupId(), e);
      storage.getReplacer().deletePrefetchedFiles();
      return false;
    }
  }

  /**
   * A snapshot that is refused leaves the damage, so the caller tries again. It cannot start while
   * an entry waits for a damaged shared file, which only the caller's other repairs may supply.
   */
  private void saveSnapshot() {
    replica
        .takeSnapshot()
        .orTimeout(SNAPSHOT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(error -> null)
        .join();
  }

  private void recordRepair(String action) {
    logger.warn("The replica of group {} has {}", context.options().groupId(), action);
    context.repairCounters().recordRepair();
  }

  private void limitRate(long byteCount) {
    context.repairCounters().addScrubbedBytes(byteCount);
    long delayNanos = rateLimiter.chargeRead(byteCount, System.nanoTime());
    sleepNanos(delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos);
  }

  private void sleepNanos(long durationNanos) {
    try {
      if (!stopSignal.await(durationNanos, TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new CancellationException();
  }

  private static long computePauseEnd(long workStartNanos) {
    long nowNanos = System.nanoTime();
    long pauseNanos = PAUSE_FACTOR * (nowNanos - workStartNanos);
    return nowNanos + Math.max(MIN_PAUSE_NANOS, Math.min(pauseNanos, MAX_PAUSE_NANOS));
  }
}
