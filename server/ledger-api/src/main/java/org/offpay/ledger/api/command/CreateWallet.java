package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Creates a wallet on a home shard that is not the directory shard of its registration. */
public record CreateWallet(WalletId wallet, RegisterWallet registration) implements Command<Done> {
  public CreateWallet {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("registration", registration);
  }
}
