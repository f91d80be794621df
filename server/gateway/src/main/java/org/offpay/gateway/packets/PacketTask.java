package org.offpay.gateway.packets;

import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.Partition;
import org.offpay.protocol.PacketHeader;

/** A packet that missed the cache. One stage owns it at a time. */
final class PacketTask {
  /**
   * Stands for the verdict of a possible copy that its shard had no time to look up. It cannot
   * settle anew, so the gateway releases it like a decided one, and its sender must upload it
   * again.
   */
  static final byte[] DEFERRED = {};

  final Submission submission;
  final int index;
  final byte[] packet;
  final PacketKey key;

  /** The copies that wait for this task's result. Guarded by the {@link PacketScheduler}. */
  @Nullable PacketTask nextCopy;

  /** The result is this verdict or, without one, {@link #awaitedPartition}. */
  byte @Nullable [] verdict;

  Partition awaitedPartition = Partition.UNOPENED;

  /** The payer's shard once the packet is opened, or -1, also for a rejected packet. */
  volatile int shard = -1;

  PacketTask(Submission submission, int index, PacketKey key) {
    this.submission = submission;
    this.index = index;
    this.key = key;
    packet = submission.packets.get(index);
  }

  void addCopy(PacketTask copy) {
    copy.nextCopy = nextCopy;
    nextCopy = copy;
  }

  boolean hasTicket() {
    return packet.length >= PacketHeader.LENGTH
        && (PacketHeader.readSealingKeyId(packet, 0) & PacketHeader.TICKET_FLAG) != 0;
  }
}
