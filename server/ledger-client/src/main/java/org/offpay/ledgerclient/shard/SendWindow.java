package org.offpay.ledgerclient.shard;

/**
 * How many bytes of one traffic class may be sent to a shard and unanswered. For payments it
 * follows the rate at which the leader answers, so that a backlog waits in the clients. There, a
 * payment that times out costs the leader nothing. See journal/overload.md.
 */
final class SendWindow {

  private static final int MAX_GROWTH_FACTOR = 8;

  /**
   * A leader that is slow with less than this in flight from all clients probably has a slow disk.
   * Smaller windows would then only waste its group commit, so they get a longer target.
   */
  private static final double SMALL_BACKLOG_BYTES = 2 << 20;

  /** Never takes the target of new payments above that of a replay. */
  private static final long MAX_TARGET_EXTENSION_NANOS =
      TrafficClass.SPOOLED_PAYMENTS.getTargetRoundTripNanos()
          - TrafficClass.PAYMENTS.getTargetRoundTripNanos();

  /**
   * A backlog in a saturated link causes packet loss, which stalls Raft's connections too. Only a
   * backlog in the leader is harmless.
   */
  private static final double CONGESTED_TARGET_FRACTION = 0.5;

  private final TrafficClass trafficClass;
  private final int clientCount;
  private int limitBytes;
  private long lastRoundTripNanos;
  private boolean isCongested;

  /** {@code clientCount} clients like this one share the leader. */
  SendWindow(TrafficClass trafficClass, int clientCount) {
    this.clientCount = clientCount;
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

  /** Sets whether the network path to the leader is saturated. It affects later answers. */
  void setCongested(boolean isCongested) {
    this.isCongested = isCongested;
  }

  /** Keeps a search for the leader, or a retry after a timeout, from resending a whole backlog. */
  void recordFailure() {
    lastRoundTripNanos = 0;
    setLimit(0);
  }

  /** Records the answer to a call. {@code inFlightBytes} were unanswered once it had been sent. */
  void recordAnswer(int inFlightBytes, long roundTripNanos) {
    lastRoundTripNanos = roundTripNanos;
    double backlogFraction =
        Math.min(1, (double) clientCount * inFlightBytes / SMALL_BACKLOG_BYTES);
    double targetNanos =
        trafficClass.getTargetRoundTripNanos() + (1 - backlogFraction) * MAX_TARGET_EXTENSION_NANOS;
    if (isCongested) {
      targetNanos *= CONGESTED_TARGET_FRACTION;
    }
    double factor = Math.min(MAX_GROWTH_FACTOR, targetNanos / roundTripNanos);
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
