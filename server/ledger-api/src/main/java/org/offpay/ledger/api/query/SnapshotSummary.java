package org.offpay.ledger.api.query;

import java.util.List;

/**
 * The sums of the rows in one shard's cut.
 *
 * @param feedPosition the cut reflects exactly the records before this position
 * @param accountCount the number of wallets that have held money on this shard
 * @param appliedSequences for each source shard, the last batch that the cut has applied
 * @param outbox the unacknowledged batches; an open outbox has its future sequence
 */
public record SnapshotSummary(
    int shard,
    long timeMillis,
    long feedPosition,
    long walletCount,
    long accountCount,
    long balanceTotal,
    long escrowTotal,
    long depositTotal,
    long withdrawalTotal,
    long[] appliedSequences,
    List<BatchTotal> outbox) {
  /** The sum of the credits in one batch. */
  public record BatchTotal(int destinationShard, long sequence, long amount) {}

  /** Returns whether this cut has applied the batch {@code sequence} of {@code sourceShard}. */
  public boolean hasApplied(int sourceShard, long sequence) {
    return sourceShard < appliedSequences.length && sequence <= appliedSequences[sourceShard];
  }
}
