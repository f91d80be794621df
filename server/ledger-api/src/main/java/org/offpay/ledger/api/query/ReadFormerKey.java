package org.offpay.ledger.api.query;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Reads a replaced version of a wallet's primary key, or fails with {@code NOT_FOUND}. */
public record ReadFormerKey(WalletId wallet, int keyVersion)
    implements Query<ReadFormerKey.Result> {
  public ReadFormerKey {
    Limits.requirePresent("wallet", wallet);
  }

  /** Holds null if the wallet had no key at that version. */
  public record Result(byte @Nullable [] publicKey) {}
}
