package org.offpay.ledger.api.query;

/**
 * A shard's clocks and counters.
 *
 * @param paymentCount the number of payments that the shard has settled
 * @param creditCount the number of netted credit rows that it has applied
 * @param outboxAgeMillis the age of its oldest unacknowledged credit; 0 if there is none
 */
public record ShardState(
    int shard,
    int shardCount,
    long snapshotEpoch,
    long timeMillis,
    long expiryTimeMillis,
    long feedStartPosition,
    long feedEndPosition,
    long paymentCount,
    long creditCount,
    long liveAllowanceCount,
    long outboxAgeMillis) {}
