package org.offpay.rpc.shard;

import org.offpay.ledger.api.Decision;
import org.offpay.rpc.transport.Service;

/** The kinds of traffic to a shard. Each has its own queue, so that none can starve another. */
enum TrafficClass {
  PAYMENTS(16 << 10, 8 << 20),
  SPOOLED_PAYMENTS(16 << 10, 2 << 20),
  REQUESTS(64 << 10, 2 << 20);

  private final int minWindowBytes;
  private final int maxWindowBytes;

  TrafficClass(int minWindowBytes, int maxWindowBytes) {
    this.minWindowBytes = minWindowBytes;
    this.maxWindowBytes = maxWindowBytes;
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
