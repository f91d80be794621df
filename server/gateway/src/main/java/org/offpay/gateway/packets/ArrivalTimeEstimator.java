package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;

/**
 * Tells how long a request may have waited in its socket while this process was paused.
 * Thread-safe.
 */
final class ArrivalTimeEstimator {
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The event loops read what has arrived during a pause within this time. */
  private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long lastTickNanos;
  private long pauseStartNanos;
  private long drainEndNanos;

  ArrivalTimeEstimator(long nowNanos) {
    lastTickNanos = nowNanos;
    pauseStartNanos = nowNanos;
    drainEndNanos = nowNanos;
  }

  /** Returns the earliest arrival of a request that is read now. Call it several times a second. */
  synchronized long findEarliestArrivalNanos(long nowNanos) {
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      if (lastTickNanos - drainEndNanos >= 0) {
        pauseStartNanos = lastTickNanos;
      }
      drainEndNanos = nowNanos + DRAIN_NANOS;
    }
    lastTickNanos += Math.max(0, nowNanos - lastTickNanos);
    return nowNanos - drainEndNanos < 0 ? pauseStartNanos : nowNanos;
  }
}
