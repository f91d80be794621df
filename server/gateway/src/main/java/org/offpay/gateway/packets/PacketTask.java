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
  record Copy(PacketTask task, Submission submission, int index) {}

  final byte[] packet;
  final PacketDigest digest;
  final long receivedAtNanos;
  final List<Copy> copies = new ArrayList<>(1);
  PacketMetrics.Handling handling = PacketMetrics.Handling.REFUSED;
  boolean isQueued;
  int costMicros;

  long lookupStartNanos;

  /** Whether the verdict goes to the shared cache. */
  volatile boolean isShared;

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

  boolean hasTicket() {
    return packet.length >= PacketHeader.LENGTH
        && (PacketHeader.readSealingKeyId(packet, 0) & PacketHeader.TICKET_FLAG) != 0;
  }
}
