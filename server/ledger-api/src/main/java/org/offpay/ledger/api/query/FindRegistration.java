package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Finds the wallet of a reference on its directory shard, or refuses with {@code NOT_FOUND}. */
public record FindRegistration(String externalReference) implements Query<WalletId> {
  public FindRegistration {
    Limits.requireText("external_reference", externalReference);
  }
}
