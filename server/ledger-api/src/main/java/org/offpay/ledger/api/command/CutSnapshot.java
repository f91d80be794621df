package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;

/**
 * Makes a shard cut its state for {@code epoch} unless it already has. A new snapshot takes an
 * epoch above the {@code snapshotEpoch} of every shard.
 */
public record CutSnapshot(long epoch) implements EpochCommand<Done> {}
