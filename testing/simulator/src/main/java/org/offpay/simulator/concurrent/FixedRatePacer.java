package org.offpay.simulator.concurrent;

import java.util.concurrent.locks.LockSupport;

/** Spreads work over real time at a fixed rate, from its construction on. */
public final class FixedRatePacer {
  private static final double NANOS_PER_SECOND = 1e9;

  private final long startNanos = System.nanoTime();
  private final double unitsPerSecond;

  /** {@code unitsPerSecond} may be infinite. */
  public FixedRatePacer(double unitsPerSecond) {
    this.unitsPerSecond = unitsPerSecond;
  }

  /** Blocks until {@code unitCount} units are due, and returns the {@code nanoTime} of that. */
  public long waitUntilDue(long unitCount) {
    long dueNanos = startNanos + (long) (unitCount / unitsPerSecond * NANOS_PER_SECOND);
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    return dueNanos;
  }
}
