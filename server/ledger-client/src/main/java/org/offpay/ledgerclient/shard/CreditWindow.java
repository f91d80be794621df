package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes a client may have in flight to a shard: what the leader answers for it in the
 * target delay, plus an equal share of the base credit. That share makes competing clients converge
 * to equal rates. The rate is measured over the whole round trip, because a leader cannot observe
 * the queue in a saturated link.
 *
 * <p>A slow fsync exceeds the target at any load. While calls wait for one, the base credit is
 * therefore renewed at a steady rate, so that each payment joins the next fsync.
 */
final class CreditWindow {
  private static final int MAX_GROWTH_FACTOR = 8;

  /** For 5,120 payments a second, which is one shard's part of a region's peak. */
  private static final double RENEWAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A call waits for the running fsync and then for its own. */
  private static final int SYNCS_PER_CALL = 2;

  /** Keeps a leader that is slower than the renewals near an upload's timeout. */
  private static final double MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final TrafficClass trafficClass;
  private int clientCount = 1;
  private double earnedBytes;
  private double maxRenewedBytes;
  private long syncNanos;

  CreditWindow(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
  }

  void setClientCount(int clientCount) {
    this.clientCount = clientCount;
  }

  /** {@code waitNanos} is the age of the oldest call in flight. */
  int getLimitBytes(long waitNanos) {
    double baseBytes = (double) trafficClass.baseCreditBytes / clientCount;
    double renewalCount = Math.min(waitNanos, SYNCS_PER_CALL * syncNanos) / RENEWAL_NANOS;
    double renewedBytes = Math.min(maxRenewedBytes, renewalCount * baseBytes);
    return (int) Math.min(trafficClass.maxCreditBytes, earnedBytes + baseBytes + renewedBytes);
  }

  void setSyncMillis(long syncMillis) {
    syncNanos = TimeUnit.MILLISECONDS.toNanos(syncMillis);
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
    double maxFactor = MAX_ROUND_TRIP_NANOS / roundTripNanos;
    maxRenewedBytes = Math.max(maxFactor > 1 ? maxRenewedBytes : 0, inFlightBytes * maxFactor);
  }
}
