package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;

/**
 * Returns whether this directory shard has registered {@code walletReference}, and is certain that
 * no transaction named it before. Such an early write may have a refusal that only this shard
 * knows.
 */
public record CheckNoEarlyWrites(String walletReference) implements Query<Boolean> {
  public CheckNoEarlyWrites {
    Limits.requireText("wallet_reference", walletReference);
  }
}
