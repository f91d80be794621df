package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Makes the directory shard of {@code wallet} skip that id in later registrations. It makes {@code
 * UNKNOWN_WALLET} final for an id whose home shard does not exist, and so cannot store a refusal.
 */
public record ExcludeWalletId(WalletId wallet) implements Command<Done> {
  public ExcludeWalletId {
    Limits.requirePresent("wallet", wallet);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
