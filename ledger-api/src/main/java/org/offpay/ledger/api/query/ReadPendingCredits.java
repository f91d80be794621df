package org.offpay.ledger.api.query;

import org.offpay.protocol.WalletId;

/** Reads the unacknowledged credits that a shard holds for a wallet of another shard. */
public record ReadPendingCredits(WalletId wallet) implements Query<PendingCredits> {}
