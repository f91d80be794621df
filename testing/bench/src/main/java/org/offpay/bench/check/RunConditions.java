package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.List;

/**
 * The circumstances that decide which outcomes and delays the promises permit.
 *
 * @param bankClockOffsetMicros the shards' time minus the history's time
 * @param retentionMicros how long after an upload deadline the bank keeps decisions
 * @param isExpiryDelayPossible whether an election, spooled packets or infrequent reports may have
 *     held expiry back
 * @param outages periods, ordered by start, without a majority of some shard or without a gateway
 */
public record RunConditions(
    long bankClockOffsetMicros,
    long retentionMicros,
    boolean isExpiryDelayPossible,
    List<Outage> outages) {

  /** A delivered payment must settle within this time. */
  public static final long SETTLEMENT_TIMEOUT_MICROS = 30 * MICROS_PER_SECOND;

  /** Within this time of an upload deadline, a payment may either settle or expire. */
  static final long DEADLINE_TOLERANCE_MICROS = 2 * MICROS_PER_SECOND;

  /** A period during which settlement is not promised. */
  public record Outage(long startMicros, long endMicros) {}

  long toHistoryMicros(long bankMillis) {
    return bankMillis * MICROS_PER_MILLI - bankClockOffsetMicros;
  }

  /** Returns when a payment must have settled; the timeout restarts after each outage. */
  long computeSettlementDeadline(long deliveryMicros) {
    long deadlineMicros = deliveryMicros + SETTLEMENT_TIMEOUT_MICROS;
    for (Outage outage : outages) {
      if (outage.startMicros() <= deadlineMicros) {
        deadlineMicros = Math.max(deadlineMicros, outage.endMicros() + SETTLEMENT_TIMEOUT_MICROS);
      }
    }
    return deadlineMicros;
  }
}
