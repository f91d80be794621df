package org.offpay.ledger.api.query;

import org.offpay.ledger.api.TransferBatch;

/** Reads one of the batches that {@link SnapshotSummary#outbox()} lists. */
public record ReadSnapshotCredits(long epoch, int destinationShard, long sequence)
    implements SnapshotQuery<TransferBatch> {}
