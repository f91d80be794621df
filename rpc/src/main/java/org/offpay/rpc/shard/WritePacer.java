package org.offpay.rpc.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits a client's socket writes with a token bucket, because a write costs far more CPU than the
 * payments in it. Below the limit nothing waits. Above it, work accumulates between dispatches. The
 * limit falls as the load rises: a quiet client gets low latency and a busy one large frames. See
 * journal/transport.md and journal/gateway-batching.md.
 */
final class WritePacer {
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The interval is proportional to the load, up to this many items a second. */
  private static final double FULL_LOAD_ITEMS_PER_SECOND = 8_000;

  /** A write of this many items costs no more per item than a larger one. */
  private static final double FULL_WRITE_ITEMS = 2048;

  private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_DELAY_CAP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MAX_DELAY_CAP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long DELAY_CAP_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long nextDispatchNanos;
  private long lastDispatchNanos;
  private double itemsPerSecond;

  WritePacer(long nowNanos) {
    nextDispatchNanos = nowNanos - BURST_NANOS;
    lastDispatchNanos = nowNanos;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextDispatchNanos - nowNanos);
  }

  /**
   * Records a dispatch of {@code itemCount} payments, requests or lookups to {@code nodeCount}
   * nodes.
   */
  void recordDispatch(long nowNanos, int nodeCount, int itemCount) {
    itemsPerSecond =
        itemsPerSecond * Math.exp((double) (lastDispatchNanos - nowNanos) / LOAD_WINDOW_NANOS)
            + itemCount * 1e9 / LOAD_WINDOW_NANOS;
    lastDispatchNanos = nowNanos;
    double load = Math.min(1, itemsPerSecond / FULL_LOAD_ITEMS_PER_SECOND);
    double fullWriteNanos = 1e9 * FULL_WRITE_ITEMS / itemsPerSecond;
    long intervalNanos =
        Math.max(
            MIN_WRITE_INTERVAL_NANOS,
            (long) Math.min(fullWriteNanos, load * MAX_WRITE_INTERVAL_NANOS));
    long creditNanos = Math.min(BURST_NANOS, nowNanos - nextDispatchNanos);
    nextDispatchNanos =
        nowNanos - creditNanos + Math.min(getDelayCapNanos(nodeCount), nodeCount * intervalNanos);
  }

  /** Gateways grow in number with the nodes, so a fixed cap would flood each node with frames. */
  private static long getDelayCapNanos(int nodeCount) {
    return Math.min(
        MAX_DELAY_CAP_NANOS, Math.max(MIN_DELAY_CAP_NANOS, nodeCount * DELAY_CAP_NANOS_PER_NODE));
  }
}
