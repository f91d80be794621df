package org.offpay.ledger.api.query;

/** Reads whether a shard has ever applied a deposit. */
public record CheckHasDeposits() implements Query<Boolean> {}
