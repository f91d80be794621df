package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;

/**
 * Spreads the retries of refused requests over the future, somewhat faster than the gateway can
 * serve them. With a fixed delay, refusing a large backlog again and again takes most of the CPU.
 */
final class RetrySchedule {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** About two thirds of a packet's real cost, so that the gateway never idles before a retry. */
  private static final long PACKET_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final int threadCount;
  private long nextRetryNanos;

  RetrySchedule(int threadCount, long nowNanos) {
    this.threadCount = threadCount;
    nextRetryNanos = nowNanos;
  }

  /**
   * Returns the seconds after which a refused request of {@code packetCount} packets should return.
   */
  synchronized long scheduleRetry(int packetCount, long nowNanos) {
    long delayNanos =
        Math.min(MAX_DELAY_NANOS, Math.max(MIN_DELAY_NANOS, nextRetryNanos - nowNanos));
    nextRetryNanos = nowNanos + delayNanos + packetCount * PACKET_INTERVAL_NANOS / threadCount;
    return TimeUnit.NANOSECONDS.toSeconds(delayNanos);
  }
}
