package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Removes money from a wallet's balance, once per wallet and {@code externalReference}. */
public record Withdraw(WalletId wallet, long amount, String externalReference)
    implements Debit<ExternalTransaction> {
  public Withdraw {
    Limits.requirePresent("wallet", wallet);
    Limits.requireAmount("amount", amount);
    Limits.requireText("external_reference", externalReference);
  }
}
