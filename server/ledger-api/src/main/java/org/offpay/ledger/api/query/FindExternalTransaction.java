package org.offpay.ledger.api.query;

import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Finds a bank operation on a wallet, or refuses with {@code NOT_FOUND}. */
public record FindExternalTransaction(WalletId wallet, String externalReference)
    implements Query<ExternalTransaction> {
  public FindExternalTransaction {
    Limits.requirePresent("wallet", wallet);
    Limits.requireText("external_reference", externalReference);
  }
}
