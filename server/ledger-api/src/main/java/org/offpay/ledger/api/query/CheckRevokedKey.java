package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Returns whether {@code publicKey} could refund for {@code wallet} until it was replaced or
 * revoked.
 */
public record CheckRevokedKey(WalletId wallet, byte[] publicKey) implements Query<Boolean> {
  public CheckRevokedKey {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
  }
}
