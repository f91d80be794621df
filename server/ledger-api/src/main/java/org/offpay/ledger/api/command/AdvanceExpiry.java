package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * Advanced a shard's expiry time in entry formats 3 to 5, whose logs must still replay. Only
 * leaders of releases before 0.8.0 issue this command.
 *
 * @param limitMillis when the oldest packet that a gateway may still hold was received
 * @param maxHoldMillis how much time with a leader the expiry time may lag, whatever the limit
 */
public record AdvanceExpiry(long limitMillis, long maxHoldMillis) implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
