package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Reads a wallet on its home shard. */
public record ReadWallet(WalletId wallet) implements Query<WalletState> {
  public ReadWallet {
    Limits.requirePresent("wallet", wallet);
  }
}
