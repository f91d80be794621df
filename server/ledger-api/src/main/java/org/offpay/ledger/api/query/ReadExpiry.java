package org.offpay.ledger.api.query;

/** Reads the state of a shard's expiry. Releases before 0.8.0 do not know this query. */
public record ReadExpiry() implements Query<ExpiryState> {}
