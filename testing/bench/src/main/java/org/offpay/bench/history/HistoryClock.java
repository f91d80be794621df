package org.offpay.bench.history;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The one clock of a history: monotonic microseconds that start at this process's Unix time. */
public final class HistoryClock {
  public static final long MICROS_PER_MILLI = 1_000;
  public static final long MICROS_PER_SECOND = 1_000_000;

  /** The time of an event that did not happen. Adding a duration to it does not overflow. */
  public static final long NEVER = Long.MAX_VALUE / 2;

  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final long ORIGIN_MICROS = System.currentTimeMillis() * MICROS_PER_MILLI;

  private HistoryClock() {}

  public static long getMicros() {
    return ORIGIN_MICROS + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - ORIGIN_NANOS);
  }

  public static void sleepUntil(long targetMicros) throws InterruptedException {
    while (!Thread.interrupted()) {
      long remainingMicros = targetMicros - getMicros();
      if (remainingMicros <= 0) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(remainingMicros));
    }
    throw new InterruptedException();
  }

  public static long toMicros(double seconds) {
    return Math.round(seconds * MICROS_PER_SECOND);
  }

  public static double toSeconds(long micros) {
    return (double) micros / MICROS_PER_SECOND;
  }
}
