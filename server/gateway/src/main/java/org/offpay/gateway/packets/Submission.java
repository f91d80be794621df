package org.offpay.gateway.packets;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.Partition;

/**
 * The packets of one request or one spool file, with their results. It completes once: when each
 * has a result, or at its timeout. Later results are ignored. Thread-safe.
 */
final class Submission {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** After its first verdict, an upload waits this long for its slower shards. */
  private static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final List<byte[]> packets;
  final long receivedAtNanos;

  private final long timeoutNanos;
  private final Consumer<Submission> completionHandler;

  // Guarded by this until completion, and constant after it.
  private final byte[] @Nullable [] verdicts;
  private @Nullable Partition @Nullable [] awaitedPartitions;
  private int remainingCount;
  private int verdictCount;
  private long firstVerdictNanos;

  Submission(
      List<byte[]> packets,
      long receivedAtNanos,
      long timeoutNanos,
      Consumer<Submission> completionHandler) {
    this.packets = packets;
    this.receivedAtNanos = receivedAtNanos;
    this.timeoutNanos = timeoutNanos;
    this.completionHandler = completionHandler;
    verdicts = new byte[packets.size()][];
    remainingCount = packets.size();
  }

  /** Records the verdict of a packet or, if that is null, what it waits for. */
  void recordResult(int index, byte @Nullable [] verdict, Partition awaited, long nowNanos) {
    synchronized (this) {
      if (remainingCount == 0) {
        return;
      }
      if (verdict != null) {
        verdicts[index] = verdict;
        firstVerdictNanos = verdictCount++ == 0 ? nowNanos : firstVerdictNanos;
      } else {
        if (awaitedPartitions == null) {
          awaitedPartitions = new Partition[verdicts.length];
        }
        awaitedPartitions[index] = awaited;
      }
      if (--remainingCount > 0) {
        return;
      }
    }
    completionHandler.accept(this);
  }

  /**
   * Completes this with the results that it has, if its time is over.
   *
   * @param isFailingOver whether a shard will soon have a leader or be unavailable. Its packets
   *     then get a verdict or {@code pending}, which is worth the wait.
   */
  void completeIfOverdue(long nowNanos, boolean isFailingOver) {
    synchronized (this) {
      // If the first verdict was slow, all shards are, and a repetition would be no faster.
      long stragglerNanos = Math.max(STRAGGLER_TIMEOUT_NANOS, firstVerdictNanos - receivedAtNanos);
      boolean hasStragglers =
          verdictCount > 0 && !isFailingOver && nowNanos - firstVerdictNanos >= stragglerNanos;
      if (remainingCount == 0 || (nowNanos - receivedAtNanos < timeoutNanos && !hasStragglers)) {
        return;
      }
      remainingCount = 0;
    }
    completionHandler.accept(this);
  }

  /** Returns false for a spool file, which has no timeout. */
  boolean hasSender() {
    return timeoutNanos != NO_TIMEOUT;
  }

  int getVerdictCount() {
    return verdictCount;
  }

  byte @Nullable [] getVerdict(int index) {
    return verdicts[index];
  }

  /** Returns null for a packet that is decided or still in progress. */
  @Nullable Partition getAwaitedPartition(int index) {
    return awaitedPartitions == null ? null : awaitedPartitions[index];
  }
}
