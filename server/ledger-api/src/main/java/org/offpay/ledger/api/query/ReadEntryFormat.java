package org.offpay.ledger.api.query;

/** Reads the highest {@code EntryFormat} that the shard has applied. */
public record ReadEntryFormat() implements Query<Integer> {}
