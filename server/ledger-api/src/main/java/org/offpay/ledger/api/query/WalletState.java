package org.offpay.ledger.api.query;

import java.util.Collection;
import org.offpay.ledger.api.WalletProfile;

/**
 * A wallet as its home shard sees it.
 *
 * @param homeBalance a lower bound of the balance: it lacks credits in other shards' outboxes
 * @param requestSequence the sequence of the wallet's latest signed write; 0 for none
 * @param appliedSequences for each shard of the cluster, the last of its batches that is applied
 * @param timeMillis the shard's time
 */
public record WalletState(
    WalletProfile profile,
    long homeBalance,
    long escrow,
    long requestSequence,
    long[] appliedSequences,
    long timeMillis) {
  /** Returns the cluster's shard count. A reader that knows fewer shards has a stale shard map. */
  public int getShardCount() {
    return appliedSequences.length;
  }

  /** Returns whether this state includes every batch that has left the outboxes. */
  public boolean includesAcknowledged(Collection<PendingCredits> otherShards) {
    return otherShards.stream()
        .allMatch(
            pending ->
                pending.oldestSequence() > 0
                    && pending.oldestSequence() - 1 <= getAppliedSequence(pending.sourceShard()));
  }

  /**
   * Returns the balance including credits in transit.
   *
   * @param otherShards the other shards' replies, either received before this state was requested
   *     or such that {@link #includesAcknowledged} holds. If a shard is missing, the result is a
   *     lower bound.
   */
  public long computeBalance(Collection<PendingCredits> otherShards) {
    long balance = homeBalance;
    for (PendingCredits pending : otherShards) {
      long appliedSequence = getAppliedSequence(pending.sourceShard());
      for (PendingCredits.Credit credit : pending.credits()) {
        if (credit.sequence() > appliedSequence) {
          balance = Math.addExact(balance, credit.amount());
        }
      }
    }
    return balance;
  }

  private long getAppliedSequence(int sourceShard) {
    return sourceShard < appliedSequences.length ? appliedSequences[sourceShard] : 0;
  }
}
