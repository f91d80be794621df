package org.offpay.storage.engine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects a disk read that does not return, or a run of very slow ones. A long queue is no stall,
 * because another replica would take as long. Thread-safe and non-blocking.
 */
public final class ReadWatchdog {
  /** Shorter than the 8 s after which a gateway considers a shard unavailable. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Far more than a healthy hard disk needs. */
  static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * A run stalls the node this long, so that equally slow members do not lead in quick rotation.
   */
  static final long SLOW_RUN_HOLD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long MAX_RUN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** One pause of this process must not count as a whole run. */
  private static final long MAX_RUN_STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier nowNanos;
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

  private volatile long stalledUntilNanos;

  // Guarded by this. The latest period in which some thread was always in a slow read.
  private long runNanos;
  private long runEndNanos;

  ReadWatchdog(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
    runEndNanos = nowNanos.getAsLong();
    stalledUntilNanos = runEndNanos;
  }

  /** Starts the timeout of the current thread's read. */
  public void startRead() {
    startNanosByThread.put(Thread.currentThread(), nowNanos.getAsLong());
  }

  public void finishRead() {
    Long startNanos = startNanosByThread.remove(Thread.currentThread());
    if (startNanos != null && nowNanos.getAsLong() - startNanos >= SLOW_READ_NANOS) {
      recordSlowRead(startNanos);
    }
  }

  public boolean hasStalledRead() {
    long currentNanos = nowNanos.getAsLong();
    return currentNanos - stalledUntilNanos < 0
        || startNanosByThread.values().stream()
            .anyMatch(startNanos -> currentNanos - startNanos >= TIMEOUT_NANOS);
  }

  private synchronized void recordSlowRead(long startNanos) {
    if (startNanos - runEndNanos > MAX_RUN_GAP_NANOS) {
      runNanos = 0;
      runEndNanos = startNanos;
    }
    long endNanos = nowNanos.getAsLong();
    runNanos += Math.min(endNanos - runEndNanos, MAX_RUN_STEP_NANOS);
    runEndNanos = endNanos;
    if (runNanos >= TIMEOUT_NANOS) {
      stalledUntilNanos = endNanos + SLOW_RUN_HOLD_NANOS;
    }
  }
}
