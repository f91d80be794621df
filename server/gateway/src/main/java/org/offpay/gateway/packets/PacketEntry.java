package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.Partition;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.upload.PacketOpening.Opened;

/**
 * A distinct packet that missed the cache, which all its concurrent copies share. Confined to the
 * intake's thread, which lends {@link #payment}, {@link #verdict} and {@link #isProvisional} to a
 * worker.
 *
 * <pre>
 * UNOPENED -> DECIDED              the gateway rejects it
 *          -> REFUSED_BY_GATEWAY   it waited too long for a worker
 *          -> REFUSED_BY_SHARD     its shard does not admit it
 *          -> ADMITTED -> DECIDED, DEFERRED, REFUSED_BY_SHARD   its shard answers
 *                      -> SPOOLED, PENDING                      its shard is unavailable
 * </pre>
 */
final class PacketEntry {
  enum State {
    UNOPENED,
    ADMITTED,
    DECIDED,
    /** A possible copy that its shard had no time to look up. It cannot settle anew. */
    DEFERRED,
    REFUSED_BY_GATEWAY,
    REFUSED_BY_SHARD,
    /** The spool or a node has it, without the guarantees of {@link #PENDING}. */
    SPOOLED,
    /** Durable in the journal and on a node. */
    PENDING
  }

  final KeyedPacket packet;
  State state = State.UNOPENED;

  /** The time since this gateway first refused it, or 0. */
  int waitedSeconds;

  /** Null until its shard is known. */
  @Nullable ShardAdmission admission;

  /** The last call that took it to its shard, until it is final. */
  ShardAdmission.@Nullable Call call;

  /** The partition whose replay waits for it, if any. The journal takes precedence. */
  @Nullable Partition source;

  boolean hasSender;

  /** Whether it is final and {@link #source} need not keep it. */
  boolean isReleased;

  @Nullable Opened payment;
  byte @Nullable [] verdict;

  /** Whether its result depends on the absence of a key, a version or a shard. */
  boolean isProvisional;

  private @Nullable Submission firstWaiter;
  private @Nullable Queue<Submission> laterWaiters;

  PacketEntry(KeyedPacket packet) {
    this.packet = packet;
  }

  boolean hasTicket() {
    return packet.bytes().length >= PacketHeader.LENGTH
        && (PacketHeader.readSealingKeyId(packet.bytes(), 0) & PacketHeader.TICKET_FLAG) != 0;
  }

  /** Returns whether a gateway has admitted it before, so that nothing may refuse it. */
  boolean isJournaled() {
    return source != null && !source.isOverflow();
  }

  void addWaiter(Submission submission) {
    hasSender |= submission.source == null;
    if (submission.source != null && !isJournaled()) {
      source = submission.source;
    }
    if (firstWaiter == null || firstWaiter.isFinished()) {
      firstWaiter = submission;
      return;
    }
    if (laterWaiters == null) {
      laterWaiters = new ArrayDeque<>(2);
    }
    // Repetitions of a slow packet must not accumulate.
    while (!laterWaiters.isEmpty() && laterWaiters.element().isFinished()) {
      laterWaiters.remove();
    }
    laterWaiters.add(submission);
  }

  /** Call it once. */
  void finish(State finalState, long nowNanos) {
    state = finalState;
    isReleased |= finalState == State.DECIDED || finalState == State.DEFERRED;
    if (firstWaiter != null) {
      firstWaiter.recordResult(this, nowNanos);
    }
    if (laterWaiters != null) {
      laterWaiters.forEach(waiter -> waiter.recordResult(this, nowNanos));
    }
    firstWaiter = null;
    laterWaiters = null;
    payment = null;
    call = null;
  }
}
