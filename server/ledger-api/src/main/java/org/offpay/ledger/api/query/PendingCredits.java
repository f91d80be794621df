package org.offpay.ledger.api.query;

import java.util.List;

/** One shard's unacknowledged credits for one wallet. */
public record PendingCredits(int sourceShard, List<Credit> credits) {
  /** The amount in the batch {@code sequence}; the open outbox has its future sequence. */
  public record Credit(long sequence, long amount) {}
}
