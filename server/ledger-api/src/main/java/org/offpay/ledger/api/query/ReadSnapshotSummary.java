package org.offpay.ledger.api.query;

/** Sums the rows of a cut. */
public record ReadSnapshotSummary(long epoch) implements SnapshotQuery<SnapshotSummary> {}
