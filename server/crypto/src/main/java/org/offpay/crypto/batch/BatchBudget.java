package org.offpay.crypto.batch;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The CPU time that batches have recently saved compared with the library. While it is negative the
 * library is used, whatever the cause: bad signatures, wrong hints or deoptimized code. Each
 * bypassed signature repays a little, so failed probes cost a fixed share. Thread-safe.
 */
final class BatchBudget {
  private static final double PROBE_COST_SHARE = 0.02;

  /** Old savings may hide only a few failed batches. */
  private static final long MAX_BALANCE_NANOS = Duration.ofMillis(50).toNanos();

  private final long libraryNanos;
  private final AtomicLong balanceNanos = new AtomicLong(MAX_BALANCE_NANOS);

  /** {@code libraryNanos} is the CPU time of one verification by the library. */
  BatchBudget(long libraryNanos) {
    this.libraryNanos = libraryNanos;
  }

  /** Returns a full budget for the same library. */
  BatchBudget createIndependentBudget() {
    return new BatchBudget(libraryNanos);
  }

  boolean isExhausted() {
    return balanceNanos.get() < 0;
  }

  void recordBatch(int signatureCount, int acceptedCount, long cpuNanos) {
    // A batch that ran in the interpreter has triggered recompilation, so its cost will not recur.
    long chargedNanos = Math.min(cpuNanos, 2L * signatureCount * libraryNanos);
    addToBalance(acceptedCount * libraryNanos - chargedNanos);
  }

  void recordBypass(int signatureCount) {
    addToBalance((long) Math.ceil(PROBE_COST_SHARE * signatureCount * libraryNanos));
  }

  private void addToBalance(long nanos) {
    balanceNanos.updateAndGet(balance -> Math.min(balance + nanos, MAX_BALANCE_NANOS));
  }
}
