package org.offpay.admin.backup.restore;

import org.offpay.api.history.Cursor;
import org.offpay.ledger.api.query.SnapshotTotals;

/**
 * The ledger that a backup yields.
 *
 * @param restoredToMillis it has every receipt with an earlier time, and some later ones
 * @param feedCursor the end of its feed; the old cluster used later positions for other events
 */
public record BackupContent(
    long restoredToMillis,
    int shardCount,
    long replayedEntryCount,
    Cursor feedCursor,
    SnapshotTotals totals) {}
