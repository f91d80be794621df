package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;

/**
 * Removes an open write from the list. The result is false if it was not open.
 *
 * @param cancels whether every later attempt of it is refused
 */
public record CloseOpenWrite(byte[] id, boolean cancels) implements Command<Boolean> {
  public CloseOpenWrite {
    Limits.requireLength("id", id, OpenWrite.ID_LENGTH);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
