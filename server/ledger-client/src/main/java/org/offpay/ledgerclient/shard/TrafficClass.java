package org.offpay.ledgerclient.shard;

import java.util.concurrent.TimeUnit;
import org.offpay.ledger.api.Decision;

/** The kinds of traffic to a shard. Each has its own queue and credit, so neither starves. */
enum TrafficClass {
  /** The base credit of 1,536 payments keeps group commit effective on a slow disk. */
  PAYMENTS(
      ShardClient.MAX_BATCH_PAYMENTS * Decision.PAYMENT_LENGTH,
      1_536 * Decision.PAYMENT_LENGTH,
      8 << 20,
      200),
  /** The reads of wallets on their home shard, which share calls. */
  BALANCES(
      BalanceMessages.MAX_BATCH_QUERIES * Long.BYTES,
      256 << 10,
      2 << 20,
      ShardClient.DEFAULT_TIMEOUT_MILLIS),

  /** The credits in transit of all wallets that one dispatch reads. */
  TRANSIT(0, 256 << 10, 2 << 20, ShardClient.DEFAULT_TIMEOUT_MILLIS),
  /** A request may wait for a scan or for another shard, so its target is its default timeout. */
  REQUESTS(0, 256 << 10, 2 << 20, ShardClient.DEFAULT_TIMEOUT_MILLIS),
  /** A probe that waited behind slow requests would make its shard seem unreachable. */
  PROBES(0, 64 << 10, 64 << 10, ShardClient.DEFAULT_TIMEOUT_MILLIS);

  /** The size up to which operations are concatenated into one call. */
  final int maxBatchBytes;

  /** The credit that all clients share, however slow the leader is. */
  final int baseCreditBytes;

  final int maxCreditBytes;
  final long targetDelayNanos;

  TrafficClass(int maxBatchBytes, int baseCreditBytes, int maxCreditBytes, long targetDelayMillis) {

    this.maxBatchBytes = maxBatchBytes;
    this.baseCreditBytes = baseCreditBytes;
    this.maxCreditBytes = maxCreditBytes;
    targetDelayNanos = TimeUnit.MILLISECONDS.toNanos(targetDelayMillis);
  }
}
