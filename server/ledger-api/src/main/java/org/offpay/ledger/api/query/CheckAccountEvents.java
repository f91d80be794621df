package org.offpay.ledger.api.query;

/** Reads whether a shard's feed gets account events. */
public record CheckAccountEvents() implements Query<Boolean> {}
