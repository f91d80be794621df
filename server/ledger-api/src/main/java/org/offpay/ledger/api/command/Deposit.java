package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Adds money to a wallet, once per wallet and {@code externalReference}. */
public record Deposit(WalletId wallet, long amount, String externalReference)
    implements Command<ExternalTransaction> {
  public Deposit {
    Limits.requirePresent("wallet", wallet);
    Limits.requireAmount("amount", amount);
    Limits.requireText("external_reference", externalReference);
  }
}
