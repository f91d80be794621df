package org.offpay.rpc.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits a client's socket writes with a token bucket, because a write costs far more CPU than the
 * payments in it. Below the limit nothing waits. Above it, work accumulates between dispatches, so
 * frames grow with the load. See journal/transport.md.
 */
final class WritePacer {
  static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long nextDispatchNanos;

  WritePacer(long nowNanos) {
    nextDispatchNanos = nowNanos - BURST_NANOS;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextDispatchNanos - nowNanos);
  }

  /** Records a dispatch that wrote to {@code nodeCount} nodes. */
  void recordDispatch(long nowNanos, int nodeCount) {
    long creditNanos = Math.min(BURST_NANOS, nowNanos - nextDispatchNanos);
    nextDispatchNanos =
        nowNanos - creditNanos + Math.min(MAX_DELAY_NANOS, nodeCount * WRITE_INTERVAL_NANOS);
  }
}
