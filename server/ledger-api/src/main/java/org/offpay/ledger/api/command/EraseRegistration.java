package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Keeps only a digest of the reference in the registration of {@code wallet}, on its directory
 * shard. The reference still finds the wallet, so that a repeated transaction gets its first
 * answer, and is never used again.
 *
 * @param fromReference where a bounded search starts: the wallet's reference, or empty if unknown
 */
public record EraseRegistration(WalletId wallet, String fromReference)
    implements Command<EraseRegistration.Result> {
  public EraseRegistration {
    Limits.requirePresent("wallet", wallet);
    if (!Limits.requirePresent("from_reference", fromReference).isEmpty()) {
      Limits.requireText("from_reference", fromReference);
    }
  }

  /** {@code nextReference} continues the search, and is null once that has ended. */
  public record Result(@Nullable String nextReference) {}

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
