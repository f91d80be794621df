package org.offpay.rpc.shard;

/**
 * How many bytes of one traffic class may be sent to a shard and unanswered. For payments it
 * follows the rate at which the leader answers, so that a backlog waits in the clients. There, a
 * payment that times out costs the leader nothing. See journal/overload.md.
 */
final class SendWindow {

  private static final int MAX_GROWTH_FACTOR = 8;

  private final TrafficClass trafficClass;
  private int limitBytes;
  private long lastRoundTripNanos;

  SendWindow(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
    limitBytes = trafficClass.getInitialWindowBytes();
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns the round trip of the last call, or 0 if that call has failed. */
  long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  /** Keeps a search for the leader, or a retry after a timeout, from resending a whole backlog. */
  void recordFailure() {
    lastRoundTripNanos = 0;
    setLimit(0);
  }

  /** Records the answer to a call. {@code inFlightBytes} were unanswered once it had been sent. */
  void recordAnswer(int inFlightBytes, long roundTripNanos) {
    lastRoundTripNanos = roundTripNanos;
    double factor =
        Math.min(
            MAX_GROWTH_FACTOR, (double) trafficClass.getTargetRoundTripNanos() / roundTripNanos);
    double targetBytes = inFlightBytes * factor;
    setLimit(factor < 1 ? Math.min(limitBytes, targetBytes) : Math.max(limitBytes, targetBytes));
  }

  private void setLimit(double bytes) {
    limitBytes =
        (int)
            Math.max(
                trafficClass.getMinWindowBytes(),
                Math.min(trafficClass.getMaxWindowBytes(), bytes));
  }
}
