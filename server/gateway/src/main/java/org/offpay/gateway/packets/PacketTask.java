package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.Partition;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;

/**
 * The one computation that all concurrent copies of a packet share. One stage owns it at a time;
 * the {@link PacketScheduler} guards its copies and its state.
 */
final class PacketTask {
  /** A position in a submission that waits for {@code task}. */
  static final class Copy {
    final PacketTask task;
    final Submission submission;
    final int index;
    private int indexInTask;

    private Copy(PacketTask task, Submission submission, int index) {
      this.task = task;
      this.submission = submission;
      this.index = index;
      indexInTask = task.copies.size();
    }
  }

  final byte[] packet;
  final PacketDigest digest;
  final long receivedAtNanos;
  final List<Copy> copies = new ArrayList<>(1);
  PacketMetrics.Handling handling = PacketMetrics.Handling.REFUSED;
  boolean isQueued;
  int costMicros;

  /** The result is this verdict or, without one, {@link #awaitedPartition}. */
  byte @Nullable [] verdict;

  Partition awaitedPartition = Partition.UNOPENED;

  /** Whether the gateway has rejected the packet without asking a shard. */
  boolean isRejected;

  PacketTask(byte[] packet, PacketDigest digest, long receivedAtNanos) {
    this.packet = packet;
    this.digest = digest;
    this.receivedAtNanos = receivedAtNanos;
  }

  Copy addCopy(Submission submission, int index) {
    Copy copy = new Copy(this, submission, index);
    copies.add(copy);
    return copy;
  }

  /** Swaps in the last copy, because a client can make the list too long to search. */
  void removeCopy(Copy copy) {
    Copy last = copies.remove(copies.size() - 1);
    if (last != copy) {
      last.indexInTask = copy.indexInTask;
      copies.set(copy.indexInTask, last);
    }
  }

  boolean hasTicket() {
    return packet.length >= PacketHeader.LENGTH
        && (PacketHeader.readSealingKeyId(packet, 0) & PacketHeader.TICKET_FLAG) != 0;
  }
}
