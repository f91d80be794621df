package org.offpay.ledgerclient;

import java.util.List;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;

/** A consistent cut of the whole ledger, with each shard's summary in order of shard number. */
public record LedgerSnapshot(long epoch, List<SnapshotSummary> shards, SnapshotTotals totals) {}
