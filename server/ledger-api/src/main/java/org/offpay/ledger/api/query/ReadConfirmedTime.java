package org.offpay.ledger.api.query;

/** Reads the shard's confirmed time in Unix milliseconds, which no step of the clocks has moved. */
public record ReadConfirmedTime() implements Query<Long> {}
