package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * The leader's clock readings, from which a shard derives its time before it applies the rest of
 * the entry. Only the leader issues this command.
 *
 * @param wallMillis the time that a majority of the members' clocks has reached, or 0
 * @param bootId identifies the origin of {@code uptimeMillis}
 * @param isConfirmed whether {@code wallMillis} has certainly passed, according to an operator or
 *     to a monotonic clock
 */
public record AdvanceClock(long wallMillis, long bootId, long uptimeMillis, boolean isConfirmed)
    implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
