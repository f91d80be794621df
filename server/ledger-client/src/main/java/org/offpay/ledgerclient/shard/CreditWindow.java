package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes a client may have in flight to a shard: what the leader answers for it in the
 * target delay, plus an equal share of the base credit. That share makes competing clients converge
 * to equal rates. The rate is measured over the whole round trip, because a leader cannot observe
 * the queue in a saturated link.
 *
 * <p>A slow fsync exceeds the target at any load, and leaves only the base credit. That therefore
 * grows with a long round trip, so that it stands for a rate.
 */
final class CreditWindow {
  private static final int MAX_GROWTH_FACTOR = 8;

  /** The base credit is granted once for each such part of a round trip, within the limit. */
  private static final double BASE_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_BASE_FACTOR = 12;

  private final TrafficClass trafficClass;
  private int clientCount = 1;
  private double earnedBytes;
  private double baseFactor = 1;

  CreditWindow(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
  }

  void setClientCount(int clientCount) {
    this.clientCount = clientCount;
  }

  int getLimitBytes() {
    return (int)
        Math.min(
            trafficClass.maxCreditBytes,
            earnedBytes + baseFactor * trafficClass.baseCreditBytes / clientCount);
  }

  /** Keeps a search for the leader from resending a whole backlog. */
  void recordFailure() {
    earnedBytes = 0;
    baseFactor = 1;
  }

  /** Records the response to a call. {@code inFlightBytes} were unanswered once it was sent. */
  void recordResponse(int inFlightBytes, long roundTripNanos) {
    double factor =
        Math.min(MAX_GROWTH_FACTOR, (double) trafficClass.targetDelayNanos / roundTripNanos);
    // A response within the target shows only a lower bound of the leader's rate.
    earnedBytes = Math.max(factor > 1 ? earnedBytes : 0, inFlightBytes * factor);
    // The factor may itself have multiplied the round trip, by queueing, so that part is no reason
    // to raise it further.
    double maxFactor = Math.min(MAX_BASE_FACTOR, roundTripNanos / BASE_ROUND_TRIP_NANOS);
    double minFactor = roundTripNanos / baseFactor / BASE_ROUND_TRIP_NANOS;
    baseFactor = Math.max(1, Math.min(maxFactor, Math.max(minFactor, baseFactor)));
  }
}
