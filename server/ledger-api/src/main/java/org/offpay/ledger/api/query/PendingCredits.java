package org.offpay.ledger.api.query;

import java.util.List;

/**
 * One shard's unacknowledged credits for one wallet.
 *
 * @param oldestSequence the first batch that the outbox still holds, or 0 if the shard does not say
 */
public record PendingCredits(int sourceShard, List<Credit> credits, long oldestSequence) {
  /** The amount in the batch {@code sequence}; the open outbox has its future sequence. */
  public record Credit(long sequence, long amount) {}
}
