package org.offpay.ledger.api.query;

/** Reads how many distinct payments a shard has decided. */
public record ReadPaymentCounts() implements Query<ReadPaymentCounts.Result> {
  /**
   * Unloads and frauds are counted from entry format 5 on.
   *
   * @param settledCount excludes the unloads that were counted
   */
  public record Result(long settledCount, long serialConflictCount, long overspendCount) {}
}
