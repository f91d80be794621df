package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * A registration whose sender knows the wallet's id from before a restore.
 *
 * @param formerWallet that id, or the id 0 if the wallet is new
 */
public record RegisterFormerWallet(RegisterWallet registration, WalletId formerWallet)
    implements Command<RegisterWallet.Result> {
  public RegisterFormerWallet {
    Limits.requirePresent("registration", registration);
    Limits.requirePresent("former_wallet", formerWallet);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
