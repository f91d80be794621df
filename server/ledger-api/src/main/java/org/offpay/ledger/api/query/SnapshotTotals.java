package org.offpay.ledger.api.query;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The totals of a consistent snapshot of the whole cluster.
 *
 * @param balanceTotal includes {@code inTransitTotal}
 * @param inTransitTotal credits in a source's cut that the destination's cut has not applied
 */
public record SnapshotTotals(
    long walletCount,
    long balanceTotal,
    long escrowTotal,
    long inTransitTotal,
    long depositTotal,
    long withdrawalTotal) {
  /** Combines the summaries of one epoch, given in order of shard number. */
  public static SnapshotTotals combine(List<SnapshotSummary> shards) {
    long inTransit = 0;
    for (SnapshotSummary source : shards) {
      if (source.appliedSequences().length > shards.size()) {
        throw new IllegalArgumentException(
            "shard "
                + source.shard()
                + " knows "
                + source.appliedSequences().length
                + " shards, but the snapshot has "
                + shards.size());
      }
      for (SnapshotSummary.BatchTotal batch : source.outbox()) {
        if (!shards.get(batch.destinationShard()).hasApplied(source.shard(), batch.sequence())) {
          inTransit = Math.addExact(inTransit, batch.amount());
        }
      }
    }
    return new SnapshotTotals(
        sum(shards, SnapshotSummary::walletCount),
        Math.addExact(sum(shards, SnapshotSummary::balanceTotal), inTransit),
        sum(shards, SnapshotSummary::escrowTotal),
        inTransit,
        sumTurnover(shards, SnapshotSummary::depositTotal),
        sumTurnover(shards, SnapshotSummary::withdrawalTotal));
  }

  /** Returns whether balances plus escrow equal deposits minus withdrawals. */
  public boolean isBalanced() {
    return Math.addExact(balanceTotal, escrowTotal) == addTurnover(depositTotal, -withdrawalTotal);
  }

  /**
   * Adds modulo 2^63: the money held is capped, but the totals of deposits and withdrawals are not.
   */
  public static long addTurnover(long total, long amount) {
    return (total + amount) & Long.MAX_VALUE;
  }

  private static long sumTurnover(
      List<SnapshotSummary> shards, ToLongFunction<SnapshotSummary> field) {
    return shards.stream().mapToLong(field).reduce(0, SnapshotTotals::addTurnover);
  }

  private static long sum(List<SnapshotSummary> shards, ToLongFunction<SnapshotSummary> field) {
    return shards.stream().mapToLong(field).reduce(0, Math::addExact);
  }
}
