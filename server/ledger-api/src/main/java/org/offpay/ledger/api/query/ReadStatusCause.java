package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.StatusCause;
import org.offpay.protocol.WalletId;

/** Refuses with {@code NOT_FOUND} if the status has not changed since log entry format 3. */
public record ReadStatusCause(WalletId wallet) implements Query<StatusCause> {
  public ReadStatusCause {
    Limits.requirePresent("wallet", wallet);
  }
}
