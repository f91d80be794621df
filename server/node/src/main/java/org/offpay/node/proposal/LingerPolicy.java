package org.offpay.node.proposal;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a partial log entry collects work. An entry costs far more CPU than an item in
 * it, but a lone payment or request never waits. Not thread-safe.
 */
final class LingerPolicy {
  private static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Above one item in this interval, each wait makes the next one longer, up to the maximum. */
  private static final long LINGER_NANOS_PER_ITEM = TimeUnit.MILLISECONDS.toNanos(4);

  /** This many requests pay for an entry, and their callers may be waiting in a closed loop. */
  private static final int MAX_LINGERING_REQUESTS = 64;

  private static final int MAX_LINGERING_PAYMENTS = 1024;

  /**
   * Busy gateways send at the same instants. Their burst is over once nothing arrives for this
   * long.
   */
  private static final long MAX_BURST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long BURST_GAP_NANOS_PER_ITEM = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Somewhat longer than the period of busy gateways. */
  private static final long MAX_BURST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(105);

  /** The queued work of clients. Requests are reads and all commands but the steps of transfers. */
  record Backlog(int paymentCount, int requestCount) {
    int countItems() {
      return paymentCount + requestCount;
    }
  }

  private long lingerEndNanos;
  private long burstStartNanos;
  private long burstEndNanos;
  private long lastPaymentEntryNanos;
  private int lastPaymentCount;

  LingerPolicy(long nowNanos) {
    lingerEndNanos = nowNanos;
    lastPaymentEntryNanos = nowNanos - MAX_BURST_INTERVAL_NANOS;
  }

  /**
   * Records the arrival of {@code itemCount} payments or requests, which {@code backlog} includes.
   */
  void recordArrival(int itemCount, Backlog backlog, long nowNanos) {
    if (itemCount == backlog.countItems()) {
      burstStartNanos = nowNanos;
    }
    int expectedCount =
        Math.max(backlog.countItems(), getNextBurstDelayNanos(nowNanos) > 0 ? lastPaymentCount : 0);
    long gapNanos = Math.min(MAX_BURST_GAP_NANOS, (expectedCount - 1) * BURST_GAP_NANOS_PER_ITEM);
    burstEndNanos = nowNanos + Math.min(gapNanos, burstStartNanos + MAX_BURST_NANOS - nowNanos);
  }

  void recordEntry(int paymentCount, int itemCount, long nowNanos) {
    lingerEndNanos = nowNanos + Math.min(MAX_LINGER_NANOS, (itemCount - 1) * LINGER_NANOS_PER_ITEM);
    if (paymentCount > 0) {
      lastPaymentEntryNanos = nowNanos;
      lastPaymentCount = paymentCount;
    }
  }

  /** Makes the next entry collect work at least until {@code endNanos}, unless it has enough. */
  void extendLinger(long endNanos) {
    lingerEndNanos += Math.max(0, endNanos - lingerEndNanos);
  }

  /** Returns the time until {@code backlog} is due, which is not positive if it is due now. */
  long getDelayNanos(Backlog backlog, long nowNanos) {
    if (backlog.countItems() == 0) {
      // Transfers and ticks can share the entry of the next payments.
      return Math.max(getNextBurstDelayNanos(nowNanos), lingerEndNanos - nowNanos);
    }
    boolean isCostAmortized =
        backlog.requestCount() >= MAX_LINGERING_REQUESTS
            || backlog.paymentCount() >= MAX_LINGERING_PAYMENTS;
    return Math.max(burstEndNanos - nowNanos, isCostAmortized ? 0 : lingerEndNanos - nowNanos);
  }

  private long getNextBurstDelayNanos(long nowNanos) {
    return lastPaymentEntryNanos + MAX_BURST_INTERVAL_NANOS - nowNanos;
  }
}
