package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;

/**
 * How long work may wait in a queue, after CoDel. A burst may wait for the queue's normal timeout.
 * Work that exceeds it shows a standing queue, which adds delay and no throughput, so the timeout
 * is short until nothing has been dropped for a while. Not thread-safe.
 */
public final class QueueTimeout {
  /** Absorbs a burst of retries, and leaves a datagram the time to get its verdicts. */
  private static final long OVERLOAD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Longer than the interval between the commits of a slow disk. */
  private static final long OVERLOAD_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long overloadEndNanos;

  public QueueTimeout(long nowNanos) {
    overloadEndNanos = nowNanos;
  }

  public long getTimeoutNanos(long normalTimeoutNanos, long nowNanos) {
    return isOverloaded(nowNanos) ? OVERLOAD_TIMEOUT_NANOS : normalTimeoutNanos;
  }

  public void recordDrop(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_DURATION_NANOS;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadEndNanos < 0;
  }
}
