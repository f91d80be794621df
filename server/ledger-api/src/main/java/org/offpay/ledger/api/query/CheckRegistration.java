package org.offpay.ledger.api.query;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.protocol.WalletId;

/** Gets the answer that {@code registration} would get now, and changes nothing. */
public record CheckRegistration(RegisterWallet registration, @Nullable WalletId formerWallet)
    implements Query<RegisterWallet.Result> {
  public CheckRegistration {
    Limits.requirePresent("registration", registration);
  }
}
