package org.offpay.node.proposal;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a leader's entries must not advance the expiry time. After an outage, gateways still
 * hold packets that were delivered before their deadline, and those must be decided first.
 */
final class ExpiryHold {
  static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Ticks are more frequent, so a longer gap between entries is an outage without an election. */
  static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long holdStartNanos;
  private long lastEntryNanos;

  ExpiryHold(long nowNanos) {
    holdStartNanos = nowNanos;
    lastEntryNanos = nowNanos;
  }

  /** Starts the hold again: after an election, or when spooled payments arrive. */
  synchronized void restartHold(long nowNanos) {
    holdStartNanos = nowNanos;
  }

  /** Records that an entry is being proposed, and returns whether it holds expiry back. */
  synchronized boolean recordEntry(long nowNanos) {
    if (nowNanos - lastEntryNanos > OUTAGE_NANOS) {
      restartHold(nowNanos);
    }
    lastEntryNanos = nowNanos;
    return nowNanos - holdStartNanos < HOLD_NANOS;
  }
}
