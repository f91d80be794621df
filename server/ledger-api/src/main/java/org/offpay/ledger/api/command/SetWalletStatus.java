package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.protocol.WalletId;

/** Sets a wallet's status, once per wallet and {@code externalReference}. */
public record SetWalletStatus(WalletId wallet, WalletStatus status, String externalReference)
    implements Command<ExternalTransaction> {
  public SetWalletStatus {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("status", status);
    Limits.requireText("external_reference", externalReference);
  }

  public ExternalTransaction.Kind getKind() {
    return switch (status) {
      case ACTIVE -> ExternalTransaction.Kind.ACTIVATION;
      case BLOCKED -> ExternalTransaction.Kind.BLOCK;
      case FROZEN -> ExternalTransaction.Kind.FREEZE;
    };
  }
}
