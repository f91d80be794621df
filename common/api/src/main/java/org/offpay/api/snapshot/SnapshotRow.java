package org.offpay.api.snapshot;

import org.offpay.protocol.WalletId;

/** One wallet in a snapshot. Its balance includes the credits in transit to it. */
public record SnapshotRow(WalletId wallet, String externalReference, long balance, long escrow) {}
