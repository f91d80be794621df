package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/**
 * Keeps only a digest of a registration's reference, on its directory shard. The reference still
 * finds the wallet, so that a repeated transaction gets its first answer, and is never used again.
 */
public record EraseRegistration(String externalReference) implements Command<Done> {
  public EraseRegistration {
    Limits.requireText("external_reference", externalReference);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
