package org.offpay.gateway.sync;

import java.util.concurrent.TimeUnit;
import org.offpay.protocol.PacketHeader;

/**
 * Decides whether a phone that offers to try another gateway should do so. Phones choose gateways
 * at random, so otherwise the slowest one queues while the others have capacity. Thread-safe.
 */
final class SpilloverPolicy {
  /** A full batch is waiting for each worker. */
  static final double MIN_BACKLOG_SECONDS = 0.010;

  /** Fewer packets cost less than the handshake with another gateway. */
  static final int MIN_BODY_LENGTH = 16 * PacketHeader.PACKET_LENGTH;

  /** A backlog that outlasts this much spillover is fed by other busy gateways. */
  static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private boolean hasBacklog;
  private long backlogStartNanos;

  synchronized boolean shouldSpillOver(long bodyLength, double backlogSeconds, long nowNanos) {
    if (!hasBacklog) {
      backlogStartNanos = nowNanos;
    }
    hasBacklog = backlogSeconds >= MIN_BACKLOG_SECONDS;
    return hasBacklog
        && bodyLength >= MIN_BODY_LENGTH
        && nowNanos - backlogStartNanos < MAX_DURATION_NANOS;
  }
}
