package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Reads the unacknowledged credits that a shard holds for a wallet of another shard. */
public record ReadPendingCredits(WalletId wallet) implements Query<PendingCredits> {
  public ReadPendingCredits {
    Limits.requirePresent("wallet", wallet);
  }
}
