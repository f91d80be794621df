package org.offpay.storage.engine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects a single disk read that does not return. A long request or a long queue is no stall,
 * because another replica would take as long. Thread-safe and non-blocking.
 */
public final class ReadWatchdog {
  /** Shorter than the 8 s after which a gateway considers a shard unavailable. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nowNanos;
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

  ReadWatchdog(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Starts the timeout of the current thread's read. */
  public void startRead() {
    startNanosByThread.put(Thread.currentThread(), nowNanos.getAsLong());
  }

  public void finishRead() {
    startNanosByThread.remove(Thread.currentThread());
  }

  public boolean hasStalledRead() {
    long latestStalledNanos = nowNanos.getAsLong() - TIMEOUT_NANOS;
    return startNanosByThread.values().stream()
        .anyMatch(startNanos -> latestStalledNanos - startNanos >= 0);
  }
}
