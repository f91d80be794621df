package org.offpay.ledger.api.query;

import org.offpay.protocol.WalletId;

/** Reads a wallet on its home shard. */
public record ReadWallet(WalletId wallet) implements Query<WalletState> {}
