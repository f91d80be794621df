package org.offpay.consensus.replica;

import java.util.concurrent.TimeUnit;

/** Limits the rate at which the scrubbers of a node read its disk together. Thread-safe. */
public final class ScrubRateLimiter {
  /** An eighth of the smallest cloud volumes' bandwidth, and over a terabyte a day. */
  private static final long BYTES_PER_SECOND = 16 << 20;

  /** Charged for a smaller read, which limits the read operations to 512 a second. */
  private static final long MIN_READ_BYTES = 32 << 10;

  private long nextReadNanos;

  public ScrubRateLimiter(long nowNanos) {
    nextReadNanos = nowNanos;
  }

  /**
   * Charges a read of {@code byteCount} bytes, and returns the nanoseconds until the next may
   * start.
   */
  synchronized long chargeRead(long byteCount, long nowNanos) {
    long costNanos =
        TimeUnit.SECONDS.toNanos(Math.max(byteCount, MIN_READ_BYTES)) / BYTES_PER_SECOND;
    long delayNanos = Math.max(0, nextReadNanos - nowNanos) + costNanos;
    nextReadNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
