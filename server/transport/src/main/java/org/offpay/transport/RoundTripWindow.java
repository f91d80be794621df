package org.offpay.transport;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The latest round trips that one gateway has reported. Their minimum excludes pauses and short
 * queues, which a change of the leader would not remove. Thread-safe.
 */
final class RoundTripWindow {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SAMPLE_COUNT = 5;
  private static final long LIFETIME_NANOS = 3 * INTERVAL_NANOS;

  private final long[] samplesMillis = new long[SAMPLE_COUNT];
  private long addedCount;
  private long lastSampleNanos;

  synchronized void addSample(long roundTripMillis, long nowNanos) {
    samplesMillis[(int) (addedCount++ % SAMPLE_COUNT)] = roundTripMillis;
    lastSampleNanos = nowNanos;
  }

  /** Is empty until the window is full, and once the reports have stopped. */
  synchronized OptionalLong findMinimumMillis(long nowNanos) {
    return addedCount < SAMPLE_COUNT || nowNanos - lastSampleNanos > LIFETIME_NANOS
        ? OptionalLong.empty()
        : Arrays.stream(samplesMillis).min();
  }
}
