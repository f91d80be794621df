package org.offpay.bench.settlement;

/**
 * Bounds the payments in flight. By Little's law, latency at saturation is proportional to that
 * bound, so it is steered until the mean latency meets a target that leaves a margin for the tail.
 */
final class InFlightWindow {
  private static final double TARGET_LATENCY_MICROS = 50_000;
  private static final double GAIN = 0.25;

  private final int minLimit;
  private final int maxLimit;
  private double limit;
  private int inFlightCount;

  InFlightWindow(int minLimit, int maxLimit) {
    this.minLimit = minLimit;
    this.maxLimit = maxLimit;
    limit = minLimit;
  }

  synchronized void acquire(int paymentCount) throws InterruptedException {
    while (inFlightCount >= limit) {
      wait();
    }
    inFlightCount += paymentCount;
  }

  synchronized void release(int paymentCount, long latencyMicros) {
    inFlightCount -= paymentCount;
    double relativeError = Math.max(-1, 1 - latencyMicros / TARGET_LATENCY_MICROS);
    limit = Math.max(minLimit, Math.min(maxLimit, limit + GAIN * relativeError * paymentCount));
    notifyAll();
  }

  synchronized void waitUntilEmpty() throws InterruptedException {
    while (inFlightCount > 0) {
      wait();
    }
  }
}
