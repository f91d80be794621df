package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits a client's socket writes with a token bucket, because a write, and the log entry that it
 * causes, cost far more CPU than the payments in it. Below the limit nothing waits. Above it, work
 * accumulates between dispatches. The limit falls as the load rises: a quiet client gets low
 * latency and a busy one large frames. In a storm the frames fill sooner, and the limit rises
 * again.
 *
 * <p>A busy client dispatches at multiples of its period on the {@link ReferenceClock}. The frames
 * of all gateways then reach a leader together and share one entry. A wrong clock costs only that
 * saving.
 */
final class WritePacer {
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A full load of any items adds this to the interval. */
  private static final long FULL_LOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final double FULL_LOAD_ITEMS_PER_SECOND = 8_000;

  /** Uploads add more and sooner, because they have no closed loop that a wait slows down. */
  private static final long FULL_UPLOAD_LOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(24);

  private static final double FULL_LOAD_UPLOADS_PER_SECOND = 1_250;

  /** A write of this many items costs no more per item than a larger one. */
  private static final double FULL_WRITE_ITEMS = 1024;

  /**
   * A write of this many payments costs about a microsecond for each. So a storm needs no longer
   * period than fills such writes, or than the shortest that lets the gateways share log entries.
   */
  private static final double EFFICIENT_WRITE_PAYMENTS = 64;

  private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Short periods are this one times a power of two, so their multiples coincide. */
  private static final long MIN_ALIGNED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long MAX_SHORT_PERIOD_NANOS = 4 * MIN_ALIGNED_PERIOD_NANOS;
  private static final long LONG_PERIOD_NANOS = 6 * MIN_ALIGNED_PERIOD_NANOS;

  /**
   * Between these rates the period may be long. Below them, the load is mostly requests. Above
   * them, the fixed cost of a dispatch is a small part of the CPU, and the bursts themselves take a
   * large part of the latency.
   */
  private static final double MIN_LONG_PERIOD_UPLOADS_PER_SECOND = 500;

  private static final double MAX_LONG_PERIOD_PAYMENTS_PER_SECOND = 11_000;

  /** Gateways grow in number with the nodes, so beyond this a shorter period would flood those. */
  private static final int MAX_SHORT_PERIOD_NODE_COUNT = 36;

  /**
   * The items of one dispatch, and the number of nodes that they went to.
   *
   * @param copyCount the uploads since the previous dispatch that needed no shard
   */
  record Dispatch(int nodeCount, int paymentCount, int requestCount, int copyCount) {}

  private volatile long nextDispatchNanos;

  /** 0 while dispatches are not aligned. */
  private volatile long alignedPeriodNanos;

  private long lastDispatchNanos;
  private double uploadsPerSecond;
  private double paymentsPerSecond;
  private double requestsPerSecond;

  WritePacer(long nowNanos) {
    nextDispatchNanos = nowNanos - BURST_NANOS;
    lastDispatchNanos = nowNanos;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextDispatchNanos - nowNanos);
  }

  /** Returns whether a due dispatch may still wait for work that would otherwise just miss it. */
  boolean allowsHold(long nowNanos) {
    return alignedPeriodNanos == LONG_PERIOD_NANOS
        && nowNanos - nextDispatchNanos < LONG_PERIOD_NANOS / 2;
  }

  boolean isAligned() {
    return alignedPeriodNanos > 0;
  }

  /** See {@link ShardClient#getBatchingDelayNanos}. Thread-safe. */
  long getBatchingDelayNanos(long leadNanos, long nowNanos) {
    long periodNanos = alignedPeriodNanos;
    boolean isBusy = periodNanos > 0 && nowNanos - nextDispatchNanos < BURST_NANOS;
    return isBusy ? Math.floorMod(nextDispatchNanos - leadNanos - nowNanos, periodNanos) : 0;
  }

  void recordDispatch(long nowNanos, long referenceNanos, Dispatch dispatch) {
    updateLoad(nowNanos, dispatch);
    long periodNanos = computePeriodNanos(dispatch.nodeCount());
    long delayNanos = periodNanos - Math.min(BURST_NANOS, nowNanos - nextDispatchNanos);
    boolean isAligned = delayNanos > 0 && periodNanos >= MIN_ALIGNED_PERIOD_NANOS;
    if (isAligned) {
      // After a correction of the clock, this dispatch may be slightly before its multiple.
      long marginNanos = periodNanos / 8;
      delayNanos =
          periodNanos + marginNanos - Math.floorMod(referenceNanos + marginNanos, periodNanos);
    }
    nextDispatchNanos = nowNanos + delayNanos;
    alignedPeriodNanos = isAligned ? periodNanos : 0;
  }

  private void updateLoad(long nowNanos, Dispatch dispatch) {
    double elapsedNanos = Math.max(1, nowNanos - lastDispatchNanos);
    double weight = -Math.expm1(-elapsedNanos / LOAD_WINDOW_NANOS);
    uploadsPerSecond +=
        weight
            * ((dispatch.paymentCount() + dispatch.copyCount()) * 1e9 / elapsedNanos
                - uploadsPerSecond);
    paymentsPerSecond +=
        weight * (dispatch.paymentCount() * 1e9 / elapsedNanos - paymentsPerSecond);
    requestsPerSecond +=
        weight * (dispatch.requestCount() * 1e9 / elapsedNanos - requestsPerSecond);
    lastDispatchNanos = nowNanos;
  }

  private long computePeriodNanos(int nodeCount) {
    boolean allowsLongPeriod =
        nodeCount > MAX_SHORT_PERIOD_NODE_COUNT
            || (uploadsPerSecond >= MIN_LONG_PERIOD_UPLOADS_PER_SECOND
                && paymentsPerSecond <= MAX_LONG_PERIOD_PAYMENTS_PER_SECOND);
    double efficientNanos = 1e9 * nodeCount * EFFICIENT_WRITE_PAYMENTS / (1 + paymentsPerSecond);
    long periodNanos =
        Math.min(
            nodeCount * computeWriteIntervalNanos(),
            Math.max(MIN_ALIGNED_PERIOD_NANOS, (long) efficientNanos));
    if (allowsLongPeriod && 2 * periodNanos > MAX_SHORT_PERIOD_NANOS + LONG_PERIOD_NANOS) {
      return LONG_PERIOD_NANOS;
    }
    periodNanos = Math.min(MAX_SHORT_PERIOD_NANOS, periodNanos);
    // The factor makes this round to the nearest power of two.
    long multiple =
        Long.highestOneBit((long) (Math.sqrt(2) * periodNanos / MIN_ALIGNED_PERIOD_NANOS));
    return multiple == 0 ? periodNanos : multiple * MIN_ALIGNED_PERIOD_NANOS;
  }

  private long computeWriteIntervalNanos() {

    double loadNanos =
        Math.min(1, (uploadsPerSecond + requestsPerSecond) / FULL_LOAD_ITEMS_PER_SECOND)
                * FULL_LOAD_INTERVAL_NANOS
            + Math.min(1, uploadsPerSecond / FULL_LOAD_UPLOADS_PER_SECOND)
                * FULL_UPLOAD_LOAD_INTERVAL_NANOS;
    double fullWriteNanos = 1e9 * FULL_WRITE_ITEMS / (paymentsPerSecond + requestsPerSecond);
    return Math.max(MIN_WRITE_INTERVAL_NANOS, (long) Math.min(fullWriteNanos, loadNanos));
  }
}
