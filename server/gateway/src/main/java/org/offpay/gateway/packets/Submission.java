package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.Partition;

/**
 * The packets of one request or one spool file, with their results. It completes when each has a
 * result. Thread-safe.
 */
final class Submission {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** After its first verdict, an upload waits this long for its slower shards. */
  private static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final List<byte[]> packets;
  final long receivedAtNanos;

  /** Whether some of the packets are also in the spool. */
  volatile boolean isSpooled;

  private final long timeoutNanos;
  private final Consumer<Submission> completionHandler;

  // Guarded by this.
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
    isSpooled = timeoutNanos == NO_TIMEOUT;
    verdicts = new byte[packets.size()][];
    remainingCount = packets.size();
  }

  /** Records the verdict of a packet or, if that is null, what it waits for. Call it once each. */
  void recordResult(int index, byte @Nullable [] verdict, Partition awaited, long nowNanos) {
    synchronized (this) {
      replaceResult(index, verdict, awaited, nowNanos);
      if (--remainingCount > 0) {
        return;
      }
    }
    completionHandler.accept(this);
  }

  /** Records the result of a further attempt at a packet that has no verdict. */
  synchronized void replaceResult(
      int index, byte @Nullable [] verdict, @Nullable Partition awaited, long nowNanos) {
    if (verdict != null) {
      verdicts[index] = verdict;
      firstVerdictNanos = verdictCount++ == 0 ? nowNanos : firstVerdictNanos;
    } else {
      if (awaitedPartitions == null) {
        awaitedPartitions = new Partition[verdicts.length];
      }
      awaitedPartitions[index] = awaited;
    }
  }

  synchronized boolean isComplete() {
    return remainingCount == 0;
  }

  /** Returns whether a packet has a result other than a verdict. */
  synchronized boolean hasDeferredPackets() {
    return verdictCount + remainingCount < verdicts.length;
  }

  boolean isTimedOut(long nowNanos) {
    return nowNanos - receivedAtNanos >= timeoutNanos;
  }

  /** Returns whether the verdicts so far have waited long enough for the other packets. */
  synchronized boolean hasStragglers(long nowNanos) {
    // If the first verdict was slow, all shards are, and a repetition would be no faster.
    long stragglerNanos = Math.max(STRAGGLER_TIMEOUT_NANOS, firstVerdictNanos - receivedAtNanos);
    return verdictCount > 0 && nowNanos - firstVerdictNanos >= stragglerNanos;
  }

  /** Returns false for a spool file, which has no timeout. */
  boolean hasSender() {
    return timeoutNanos != NO_TIMEOUT;
  }

  List<byte[]> selectPackets(List<Integer> indexes) {
    return indexes.stream().map(packets::get).toList();
  }

  /** Groups the indexes of the undecided packets by {@code classifier}, and omits its nulls. */
  Map<Partition, List<Integer>> groupUndecided(IntFunction<@Nullable Partition> classifier) {
    Map<Partition, List<Integer>> groups = new HashMap<>();
    for (int index = 0; index < packets.size(); index++) {
      Partition partition = getVerdict(index) == null ? classifier.apply(index) : null;
      if (partition != null) {
        groups.computeIfAbsent(partition, unused -> new ArrayList<>()).add(index);
      }
    }
    return groups;
  }

  synchronized int getVerdictCount() {
    return verdictCount;
  }

  synchronized byte @Nullable [] getVerdict(int index) {
    return verdicts[index];
  }

  /** Returns null for a packet that is decided or still in progress. */
  synchronized @Nullable Partition getAwaitedPartition(int index) {
    return awaitedPartitions == null || verdicts[index] != null ? null : awaitedPartitions[index];
  }
}
