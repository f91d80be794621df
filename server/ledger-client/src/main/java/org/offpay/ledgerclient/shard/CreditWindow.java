package org.offpay.ledgerclient.shard;

/**
 * How many bytes a client may have in flight to a shard: what the leader answers for it in the
 * target delay, plus an equal share of the base credit. That share makes competing clients converge
 * to equal rates. The rate is measured over the whole round trip, because a leader cannot observe
 * the queue in a saturated link.
 */
final class CreditWindow {
  private static final int MAX_GROWTH_FACTOR = 8;

  private final TrafficClass trafficClass;
  private int clientCount = 1;
  private double earnedBytes;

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
            earnedBytes + (double) trafficClass.baseCreditBytes / clientCount);
  }

  /** Keeps a search for the leader from resending a whole backlog. */
  void recordFailure() {
    earnedBytes = 0;
  }

  /** Records the response to a call. {@code inFlightBytes} were unanswered once it was sent. */
  void recordResponse(int inFlightBytes, long roundTripNanos) {
    double factor =
        Math.min(MAX_GROWTH_FACTOR, (double) trafficClass.targetDelayNanos / roundTripNanos);
    // A response within the target shows only a lower bound of the leader's rate.
    earnedBytes = Math.max(factor > 1 ? earnedBytes : 0, inFlightBytes * factor);
  }
}
