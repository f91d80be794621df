package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Records on the home shard of {@code wallet} that {@code CheckNoEarlyWrites} is true for it, so
 * that its transactions need not ask the directory shard.
 */
public record MarkNoEarlyWrites(WalletId wallet) implements Command<Done> {
  public MarkNoEarlyWrites {
    Limits.requirePresent("wallet", wallet);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
