package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits a client's socket writes with a token bucket, because a write, and the log entry that it
 * causes, cost far more CPU than the payments in it. Below the limit nothing waits. Above it, work
 * accumulates between dispatches. The limit falls as the load rises: a quiet client gets low
 * latency and a busy one large frames.
 *
 * <p>A busy client dispatches at multiples of its period on the wall clock. The frames of all
 * gateways then reach a leader together and share one entry. A wrong clock costs only that saving.
 */
final class WritePacer {
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Full load adds this to the interval, and so does a full load of uploads alone. */
  private static final long FULL_LOAD_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final double FULL_LOAD_ITEMS_PER_SECOND = 8_000;

  /** Lower, because uploads have no closed loop that a longer wait would slow down. */
  private static final double FULL_LOAD_UPLOADS_PER_SECOND = 2_000;

  /** A write of this many items costs no more per item than a larger one. */
  private static final double FULL_WRITE_ITEMS = 1024;

  private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Longer periods are this one times a power of two, so their multiples coincide. */
  private static final long MIN_ALIGNED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long MIN_PERIOD_CAP_NANOS = 4 * MIN_ALIGNED_PERIOD_NANOS;
  private static final long MAX_PERIOD_CAP_NANOS = 8 * MIN_ALIGNED_PERIOD_NANOS;

  /** Gateways grow in number with the nodes, so a fixed cap would flood each node with frames. */
  private static final long PERIOD_CAP_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(3);

  /** The items of one dispatch, and the number of nodes that they went to. */
  record Dispatch(int nodeCount, int paymentCount, int requestCount, int lookupCount) {}

  private volatile long nextDispatchNanos;

  /** 0 while dispatches are not aligned. */
  private volatile long alignedPeriodNanos;

  private long nextLookupNanos;
  private long lastDispatchNanos;
  private double paymentsPerSecond;
  private double requestsPerSecond;
  private double lookupsPerSecond;

  WritePacer(long nowNanos) {
    nextDispatchNanos = nowNanos - BURST_NANOS;
    nextLookupNanos = nextDispatchNanos;
    lastDispatchNanos = nowNanos;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextDispatchNanos - nowNanos);
  }

  /**
   * Returns the delay of calls to the shared cache. A copy needs up to three of them in a row, so
   * while they are a large part of the load, they also go in the middle of a period.
   */
  long getLookupDelayNanos(long nowNanos) {
    return Math.max(0, nextLookupNanos - nowNanos);
  }

  /** See {@link ShardClient#getBatchingDelayNanos}. Thread-safe. */
  long getBatchingDelayNanos(long leadNanos, long nowNanos) {
    long periodNanos = alignedPeriodNanos;
    boolean isBusy = periodNanos > 0 && nowNanos - nextDispatchNanos < BURST_NANOS;
    return isBusy ? Math.floorMod(nextDispatchNanos - leadNanos - nowNanos, periodNanos) : 0;
  }

  /** Records a dispatch that held only lookups. */
  void recordLookups(int lookupCount) {
    lookupsPerSecond += lookupCount * 1e9 / LOAD_WINDOW_NANOS;
    nextLookupNanos = nextDispatchNanos;
  }

  void recordDispatch(long nowNanos, long wallClockNanos, Dispatch dispatch) {
    updateLoad(nowNanos, dispatch);
    long periodNanos = computePeriodNanos(dispatch.nodeCount());
    long delayNanos = periodNanos - Math.min(BURST_NANOS, nowNanos - nextDispatchNanos);
    boolean isAligned = delayNanos > 0 && periodNanos >= MIN_ALIGNED_PERIOD_NANOS;
    if (isAligned) {
      delayNanos = periodNanos - Math.floorMod(wallClockNanos, periodNanos);
    }
    nextDispatchNanos = nowNanos + delayNanos;
    alignedPeriodNanos = isAligned ? periodNanos : 0;
    boolean isSharing = isAligned && 2 * lookupsPerSecond > paymentsPerSecond;
    nextLookupNanos = nextDispatchNanos - (isSharing ? periodNanos / 2 : 0);
  }

  private void updateLoad(long nowNanos, Dispatch dispatch) {
    double decay = Math.exp((double) (lastDispatchNanos - nowNanos) / LOAD_WINDOW_NANOS);
    double weight = 1e9 / LOAD_WINDOW_NANOS;
    paymentsPerSecond = paymentsPerSecond * decay + dispatch.paymentCount() * weight;
    requestsPerSecond = requestsPerSecond * decay + dispatch.requestCount() * weight;
    lookupsPerSecond = lookupsPerSecond * decay + dispatch.lookupCount() * weight;
    lastDispatchNanos = nowNanos;
  }

  private long computePeriodNanos(int nodeCount) {
    long capNanos =
        Math.min(
            MAX_PERIOD_CAP_NANOS,
            Math.max(MIN_PERIOD_CAP_NANOS, nodeCount * PERIOD_CAP_NANOS_PER_NODE));
    long periodNanos = Math.min(capNanos, nodeCount * computeWriteIntervalNanos());
    // The factor makes this round to the nearest power of two.
    long multiple =
        Long.highestOneBit((long) (Math.sqrt(2) * periodNanos / MIN_ALIGNED_PERIOD_NANOS));
    return multiple == 0 ? periodNanos : multiple * MIN_ALIGNED_PERIOD_NANOS;
  }

  private long computeWriteIntervalNanos() {
    double uploadsPerSecond = paymentsPerSecond + lookupsPerSecond;
    double load =
        Math.min(1, (uploadsPerSecond + requestsPerSecond) / FULL_LOAD_ITEMS_PER_SECOND)
            + Math.min(1, uploadsPerSecond / FULL_LOAD_UPLOADS_PER_SECOND);
    double fullWriteNanos = 1e9 * FULL_WRITE_ITEMS / (paymentsPerSecond + requestsPerSecond);
    return Math.max(
        MIN_WRITE_INTERVAL_NANOS,
        (long) Math.min(fullWriteNanos, load * FULL_LOAD_WRITE_INTERVAL_NANOS));
  }
}
