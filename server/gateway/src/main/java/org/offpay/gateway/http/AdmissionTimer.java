package org.offpay.gateway.http;

/**
 * Measures how long one upload has waited for the byte budget. The time in which the gateway waits
 * for the client does not count, so a slow client cannot extend it. Thread-safe.
 */
final class AdmissionTimer {
  private long finishedNanos;
  private long startNanos;
  private boolean isWaiting;

  synchronized void setWaiting(boolean isWaitingNow) {
    finishedNanos = getWaitNanos();
    startNanos = System.nanoTime();
    isWaiting = isWaitingNow;
  }

  synchronized long getWaitNanos() {
    return finishedNanos + (isWaiting ? System.nanoTime() - startNanos : 0);
  }
}
