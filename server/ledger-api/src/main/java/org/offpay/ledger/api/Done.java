package org.offpay.ledger.api;

/** The result of a request that returns no data. */
public record Done() {}
