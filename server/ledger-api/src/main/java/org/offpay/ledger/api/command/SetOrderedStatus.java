package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;

/**
 * A status change whose order among those that a restore lost is known.
 *
 * @param appliedAtMillis the time of its answer before the restore, or 0 for a new change
 */
public record SetOrderedStatus(SetWalletStatus change, long appliedAtMillis)
    implements Command<ExternalTransaction> {
  public SetOrderedStatus {
    Limits.requirePresent("change", change);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
