package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/**
 * Gives the first record of a shard that is added to a restored cluster at least {@code position},
 * since the old cluster may have had that shard. It has no effect on a feed with records or gaps.
 */
public record SetFeedStart(long position) implements Command<Done> {
  public SetFeedStart {
    Limits.requireRange("position", position, 0, 1L << 52);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
