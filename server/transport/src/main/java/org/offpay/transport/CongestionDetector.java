package org.offpay.transport;

import java.util.concurrent.TimeUnit;

/**
 * Tells from the kernel's TCP statistics whether the path to a node is saturated. That needs both a
 * queue and packet loss, so a long or lossy path alone does not count, and a slow process or disk
 * causes neither. See journal/overload.md.
 */
final class CongestionDetector {
  /** Covers the gaps between the losses of a saturated path. */
  static final long CONGESTED_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_QUEUE_DELAY_MICROS = 25_000;

  private long minRoundTripMicros = Long.MAX_VALUE;
  private long lastRetransmissionCount;
  private volatile long congestedUntilNanos;

  CongestionDetector(long nowNanos) {
    congestedUntilNanos = nowNanos;
  }

  /**
   * Records a connection's smoothed round trip and its total of retransmitted segments, which
   * restarts at 0 on a new connection. Confined to the link's event loop.
   */
  void recordSample(long roundTripMicros, long retransmissionCount, long nowNanos) {
    minRoundTripMicros = Math.min(minRoundTripMicros, roundTripMicros);
    if (retransmissionCount > lastRetransmissionCount
        && roundTripMicros > 2 * minRoundTripMicros + MIN_QUEUE_DELAY_MICROS) {
      congestedUntilNanos = nowNanos + CONGESTED_NANOS;
    }
    lastRetransmissionCount = retransmissionCount;
  }

  /** Thread-safe. */
  boolean isCongested(long nowNanos) {
    return nowNanos - congestedUntilNanos < 0;
  }
}
