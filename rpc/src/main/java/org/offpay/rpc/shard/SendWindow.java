package org.offpay.rpc.shard;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes of one traffic class may be sent to a shard and unanswered. For payments it
 * follows the rate at which the leader answers, so that a backlog waits in the clients. There, a
 * payment that times out costs the leader nothing. See journal/overload.md.
 */
final class SendWindow {
  /** Far above a normal round trip, and below the shortest timeout of a gateway. */
  static final long TARGET_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private static final int MAX_GROWTH_FACTOR = 8;

  private final TrafficClass trafficClass;
  private int limitBytes;
  private long lastRoundTripNanos;

  SendWindow(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
    // A replay starts after a failure, on all gateways at once.
    limitBytes =
        trafficClass == TrafficClass.SPOOLED_PAYMENTS
            ? trafficClass.getMinWindowBytes()
            : trafficClass.getMaxWindowBytes();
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
    if (trafficClass == TrafficClass.REQUESTS) {
      // A request may wait for a scan or for another shard, so its delay is no sign of overload.
      setLimit((double) limitBytes * MAX_GROWTH_FACTOR);
      return;
    }
    double factor = Math.min(MAX_GROWTH_FACTOR, (double) TARGET_ROUND_TRIP_NANOS / roundTripNanos);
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
