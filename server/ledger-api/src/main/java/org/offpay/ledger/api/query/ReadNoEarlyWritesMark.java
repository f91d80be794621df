package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Returns whether this shard has applied {@code MarkNoEarlyWrites} for {@code wallet}. */
public record ReadNoEarlyWritesMark(WalletId wallet) implements Query<Boolean> {
  public ReadNoEarlyWritesMark {
    Limits.requirePresent("wallet", wallet);
  }
}
