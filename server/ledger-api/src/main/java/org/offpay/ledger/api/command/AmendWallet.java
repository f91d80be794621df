package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Applies {@code amendment} once per wallet and external reference. */
public record AmendWallet(WalletId wallet, Amendment amendment)
    implements Command<ExternalTransaction> {
  public AmendWallet {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("amendment", amendment);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
