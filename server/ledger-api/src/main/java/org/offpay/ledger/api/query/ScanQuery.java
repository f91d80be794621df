package org.offpay.ledger.api.query;

/**
 * A query that reads many records from disk. It does not block the apply thread, and a node runs it
 * where it cannot delay short queries.
 *
 * @param <R> the type of its result
 */
public sealed interface ScanQuery<R> extends Query<R>
    permits ReadFeed,
        ReadStatement,
        ScanStatement,
        SumStatement,
        ReadNames,
        ListAccountEvents,
        ReadWalletReferences,
        ListPayments,
        ListDeniedAllowances,
        SnapshotQuery {}
