package org.offpay.ledger;

/**
 * What a shard holds for one destination, which may be the shard itself.
 *
 * @param hasOpenCredits whether a {@code SealOutbox} would seal anything
 * @param sealedSequence the last sealed batch
 * @param acknowledgedSequence the last batch that the destination has acknowledged
 */
public record OutboxStatus(
    int destinationShard, boolean hasOpenCredits, long sealedSequence, long acknowledgedSequence) {}
