package org.offpay.gateway.sync;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Aligns the polls of the datagram loop with the dispatch period: one reads just before the batch
 * starts, and one sends its answers. A wake-up costs as much as several datagrams. Not thread-safe.
 */
final class PollTimer {
  /** From a read to the end of its batch's commit, also between sites. */
  private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long READ_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** A quarter of what the receive buffers hold. */
  private static final int MAX_DATAGRAMS_PER_SLEEP = 450;

  private final LongUnaryOperator batchDelayNanos;
  private long previousSleepStartNanos;
  private long datagramCount;

  /** {@code batchDelayNanos} is as {@link SyncService#getBatchDelayNanos}. */
  PollTimer(LongUnaryOperator batchDelayNanos, long nowNanos) {
    this.batchDelayNanos = batchDelayNanos;
    previousSleepStartNanos = nowNanos;
  }

  /** Counts a datagram, valid or not. */
  void countDatagram() {
    datagramCount++;
  }

  /** Returns the sleep that starts now: {@code intervalNanos} without a period, or in a flood. */
  long startSleep(long intervalNanos, long nowNanos) {
    long nanosPerDatagram = (nowNanos - previousSleepStartNanos) / Math.max(1, datagramCount);
    long fillNanos = Math.min(MAX_SLEEP_NANOS, nanosPerDatagram * MAX_DATAGRAMS_PER_SLEEP);
    previousSleepStartNanos = nowNanos;
    datagramCount = 0;
    long delayNanos = batchDelayNanos.applyAsLong(READ_LEAD_NANOS);
    return delayNanos == 0
        ? intervalNanos
        : Math.min(delayNanos, Math.max(intervalNanos, fillNanos));
  }
}
