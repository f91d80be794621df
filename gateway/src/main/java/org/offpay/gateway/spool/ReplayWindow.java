package org.offpay.gateway.spool;

import java.util.concurrent.TimeUnit;

/**
 * The number of bytes that a replay sends before it waits for their decisions. A fixed window would
 * leave a slow shard's capacity to new uploads, so it grows until a round takes a target time, well
 * below the decision timeout. Not thread-safe.
 */
final class ReplayWindow {
  static final long MIN_BYTES = 512 << 10;
  static final long MAX_BYTES = 4 << 20;
  private static final long TARGET_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);
  private static final double MAX_GROWTH_FACTOR = 1.5;

  private long sizeBytes = MIN_BYTES;
  private long startNanos;

  /** Returns the window of a round that starts now. */
  long startRound(long nowNanos) {
    startNanos = nowNanos;
    return sizeBytes;
  }

  /** Ends a round of {@code byteCount} bytes; {@code isDecided} if all got a verdict. */
  void finishRound(long nowNanos, long byteCount, boolean isDecided) {
    double factor =
        Math.min(MAX_GROWTH_FACTOR, (double) TARGET_ROUND_NANOS / (nowNanos - startNanos));
    sizeBytes =
        isDecided
            ? Math.max(MIN_BYTES, Math.min(MAX_BYTES, (long) (byteCount * factor)))
            : MIN_BYTES;
  }
}
