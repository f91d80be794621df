package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Returns the wallet of a transaction that names it by {@code walletReference}. {@code NOT_FOUND}
 * is stored, so a delayed attempt moves no money after the wallet's registration.
 */
public record ResolveWalletReference(String walletReference, String transactionReference)
    implements Command<WalletId> {
  public ResolveWalletReference {
    Limits.requireText("wallet_reference", walletReference);
    Limits.requireText("external_reference", transactionReference);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
