package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;
import org.offpay.ledger.api.Decision;
import org.offpay.transport.Service;

/** The kinds of traffic to a shard. Each has its own queue, so that none can starve another. */
enum TrafficClass {
  /** The target is far above a normal round trip, and below the shortest timeout of a gateway. */
  PAYMENTS(16 << 10, 8 << 20, 600),

  /**
   * A replay lengthens a saturated leader's queue beyond the target of new payments, so those yield
   * to it on every gateway. See journal/overload.md.
   */
  SPOOLED_PAYMENTS(16 << 10, 4 << 20, 1_000),

  /** A request may wait for a scan or for another shard, so its delay is no sign of overload. */
  REQUESTS(64 << 10, 2 << 20, Long.MAX_VALUE);

  private final int minWindowBytes;
  private final int maxWindowBytes;
  private final long targetRoundTripNanos;

  TrafficClass(int minWindowBytes, int maxWindowBytes, long targetRoundTripMillis) {
    this.minWindowBytes = minWindowBytes;
    this.maxWindowBytes = maxWindowBytes;
    targetRoundTripNanos = TimeUnit.MILLISECONDS.toNanos(targetRoundTripMillis);
  }

  long getTargetRoundTripNanos() {
    return targetRoundTripNanos;
  }

  /** A replay starts after a failure, on all gateways at once. */
  int getInitialWindowBytes() {
    return isSpooled() ? minWindowBytes : maxWindowBytes;
  }

  boolean isSpooled() {
    return this == SPOOLED_PAYMENTS;
  }

  /** Returns whether an unsent operation is refused when the leader is saturated. */
  boolean isSheddable() {
    return this == PAYMENTS;
  }

  /** Returns the number of payments or requests in a call of {@code bodyBytes}. */
  int countItems(int bodyBytes) {
    return this == REQUESTS ? 1 : bodyBytes / Decision.PAYMENT_LENGTH;
  }

  int getMinWindowBytes() {
    return minWindowBytes;
  }

  int getMaxWindowBytes() {
    return maxWindowBytes;
  }

  /** Returns the size up to which operations are concatenated into one call. */
  int getMaxBatchBytes() {
    return this == REQUESTS ? 0 : ShardClient.MAX_BATCH_PAYMENTS * Decision.PAYMENT_LENGTH;
  }

  Service getService() {
    return this == REQUESTS ? Service.SHARD : Service.PAYMENTS;
  }
}
