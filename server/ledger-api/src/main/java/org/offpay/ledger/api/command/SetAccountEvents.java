package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/** Sets whether a shard's feed gets each later {@code FeedEvent.AccountEvent}. */
public record SetAccountEvents(boolean isEnabled) implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
