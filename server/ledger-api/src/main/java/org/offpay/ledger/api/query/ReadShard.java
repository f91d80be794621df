package org.offpay.ledger.api.query;

/** Reads a shard's clocks and counters. */
public record ReadShard() implements Query<ShardState> {}
