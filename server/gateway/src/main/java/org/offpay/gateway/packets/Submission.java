package org.offpay.gateway.packets;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.Partition;

/**
 * Waits for the packets of one upload or one replay. It owns none of them, so finishing it early
 * cancels nothing. Confined to the intake's thread once it has been passed there.
 */
final class Submission {
  /** After its first verdict, an upload waits this long for its slower shards. */
  static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Null for an upload. */
  final @Nullable Partition source;

  final long receivedAtNanos;

  List<KeyedPacket> packets;

  /** For each packet, one of these is not null. */
  byte[] @Nullable [] cachedVerdicts;

  @Nullable PacketEntry[] entries;

  /** The entries without a final state. */
  int remainingCount;

  private @Nullable Consumer<Submission> handler;
  private long firstVerdictNanos;
  private boolean hasVerdict;

  Submission(
      List<KeyedPacket> packets,
      @Nullable Partition source,
      long receivedAtNanos,
      Consumer<Submission> handler) {
    this.packets = packets;
    this.source = source;
    this.receivedAtNanos = receivedAtNanos;
    this.handler = handler;
    cachedVerdicts = new byte[packets.size()][];
    entries = new PacketEntry[packets.size()];
  }

  /** Takes the verdicts that {@code cache} has, and returns the number of packets without one. */
  int findCachedVerdicts(VerdictTable cache, int generation, long nowNanos) {
    int missCount = 0;
    for (int index = 0; index < cachedVerdicts.length; index++) {
      if (cachedVerdicts[index] == null) {
        cachedVerdicts[index] = cache.findVerdict(packets.get(index).key(), generation, nowNanos);
        missCount += cachedVerdicts[index] == null ? 1 : 0;
      }
    }
    if (missCount < cachedVerdicts.length) {
      recordVerdict(nowNanos);
    }
    return missCount;
  }

  void recordResult(PacketEntry entry, long nowNanos) {
    if (entry.state == PacketEntry.State.DECIDED) {
      recordVerdict(nowNanos);
    }
    if (--remainingCount == 0) {
      finish();
    }
  }

  boolean isFinished() {
    return handler == null;
  }

  /** Runs the handler, unless it has run, and then drops every reference. */
  void finish() {
    Consumer<Submission> current = handler;
    handler = null;
    if (current != null) {
      current.accept(this);
      packets = List.of();
      cachedVerdicts = new byte[0][];
      entries = new PacketEntry[0];
    }
  }

  /** Returns whether the verdicts so far have waited long enough for the other packets. */
  boolean hasStragglers(long nowNanos) {
    // If the first verdict was slow, all shards are, and a repetition would be no faster.
    long timeoutNanos = Math.max(STRAGGLER_TIMEOUT_NANOS, firstVerdictNanos - receivedAtNanos);
    return hasVerdict && nowNanos - firstVerdictNanos >= timeoutNanos;
  }

  /** Returns whether the source of this replay need keep none of its packets. */
  boolean isReleased() {
    for (PacketEntry entry : entries) {
      if (entry != null && !entry.isReleased) {
        return false;
      }
    }
    return true;
  }

  private void recordVerdict(long nowNanos) {
    firstVerdictNanos = hasVerdict ? firstVerdictNanos : nowNanos;
    hasVerdict = true;
  }
}
