package org.offpay.ledger.api.query;

/**
 * A query of the cut for {@link #epoch()}. A cut is immutable, so any replica that holds it may
 * answer without a read index; one that does not refuses with {@code SNAPSHOT_MISSING}.
 *
 * @param <R> the type of its result
 */
public sealed interface SnapshotQuery<R> extends ScanQuery<R>
    permits ReadSnapshotSummary,
        ReadSnapshotFunds,
        ReadSnapshotRows,
        ReadSnapshotCredits,
        ReadSnapshotDigest {
  long epoch();
}
