package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;

/**
 * Spreads the retries of refused requests over the future, somewhat faster than the gateway answers
 * packets. With a fixed delay, refusing a large backlog again and again takes most of the CPU.
 */
final class RetryAfterScheduler {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(25);
  private static final double RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double PEAK_WINDOW_COUNT = 60;
  private static final double MIN_PACKETS_PER_WINDOW = 5_000;

  /** Retries arrive this much faster than packets are answered, so the gateway never idles. */
  private static final double OVERBOOKING_FACTOR = 1.6;

  /** A few clients that resend full requests without pause must not delay everybody's retry. */
  private static final int MAX_COUNTED_PACKETS = 64;

  private long nextRetryNanos;
  private long lastAnswerNanos;
  private double packetsPerWindow;

  /** The current rate would fall further whenever too few retries arrive. */
  private double peakPacketsPerWindow;

  RetryAfterScheduler(long nowNanos) {
    nextRetryNanos = nowNanos;
    lastAnswerNanos = nowNanos;
  }

  synchronized void recordAnswers(int packetCount, long nowNanos) {
    double elapsedWindows = (nowNanos - lastAnswerNanos) / RATE_WINDOW_NANOS;
    packetsPerWindow = packetsPerWindow * Math.exp(-elapsedWindows) + packetCount;
    peakPacketsPerWindow =
        Math.max(
            packetsPerWindow, peakPacketsPerWindow * Math.exp(-elapsedWindows / PEAK_WINDOW_COUNT));
    lastAnswerNanos = nowNanos;
  }

  /** Returns the seconds after which {@code packetCount} refused packets should return. */
  synchronized long scheduleRetry(int packetCount, long nowNanos) {
    long delayNanos =
        Math.min(MAX_DELAY_NANOS, Math.max(MIN_DELAY_NANOS, nextRetryNanos - nowNanos));
    double packetNanos =
        RATE_WINDOW_NANOS
            / Math.max(MIN_PACKETS_PER_WINDOW, OVERBOOKING_FACTOR * peakPacketsPerWindow);
    nextRetryNanos =
        nowNanos + delayNanos + (long) (Math.min(packetCount, MAX_COUNTED_PACKETS) * packetNanos);
    return TimeUnit.NANOSECONDS.toSeconds(delayNanos);
  }
}
