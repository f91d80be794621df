package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * Advances a shard's expiry time. Only its leader issues this command.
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
