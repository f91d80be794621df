package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.query.ExpiryState;

/** An operator's change to a shard's expiry. It is idempotent. */
public record ControlExpiry(Action action) implements Command<ExpiryState> {
  public enum Action {
    STOP,
    RESUME,
    /** Closes the lag as far as the shard's time is confirmed, unless expiry is stopped. */
    ADVANCE
  }

  public ControlExpiry {
    if (action == null) {
      throw new IllegalArgumentException("action is required");
    }
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
