package org.offpay.bench.load;

import static org.offpay.bench.check.RunConditions.SETTLEMENT_TIMEOUT_MICROS;

import java.util.DoubleSummaryStatistics;
import org.offpay.bench.history.HistoryClock;

/**
 * Until when check 7 waits for hang-ups. A refused one has no deadline of its own, so the timeout
 * restarts while the overflow logs shrink, but only as long as a slow replay would need.
 */
final class SettlementDeadline {
  /** About 1,000 packets a second, for one gateway of an otherwise idle cluster. */
  private static final double MIN_REPLAY_BYTES_PER_SECOND = 337_000;

  private final long maxMicros;
  private long micros;
  private double minOverflowBytes;

  /** {@code overflowBytes} has the size of each gateway's overflow log. */
  SettlementDeadline(long nowMicros, DoubleSummaryStatistics overflowBytes) {
    micros = nowMicros + SETTLEMENT_TIMEOUT_MICROS;
    minOverflowBytes = overflowBytes.getSum();
    double replaySeconds = Math.max(0, overflowBytes.getMax()) / MIN_REPLAY_BYTES_PER_SECOND;
    maxMicros = micros + HistoryClock.toMicros(replaySeconds);
  }

  long getMicros() {
    return micros;
  }

  boolean isExtendable() {
    return minOverflowBytes > 0;
  }

  void recordOverflowBytes(long nowMicros, double totalBytes) {
    if (totalBytes < minOverflowBytes) {
      minOverflowBytes = totalBytes;
      micros = Math.min(maxMicros, nowMicros + SETTLEMENT_TIMEOUT_MICROS);
    }
  }
}
