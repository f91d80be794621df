package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.FileClaim;

/** Returns whether the key that signed the payment in {@code claim} is or was its payer's. */
public record CheckPayerKey(FileClaim claim) implements Query<Boolean> {
  public CheckPayerKey {
    Limits.requirePresent("claim", claim);
  }
}
