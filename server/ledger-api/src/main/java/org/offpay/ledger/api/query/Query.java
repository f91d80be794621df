package org.offpay.ledger.api.query;

import org.offpay.ledger.api.ShardRequest;

/**
 * A request that reads a shard. A node answers it after a read index, so it is linearizable.
 *
 * @param <R> the type of its result
 */
public sealed interface Query<R> extends ShardRequest<R>
    permits ReadWallet,
        ReadRecipient,
        ListHeldTransactions,
        ReadWalletSettings,
        CheckAccountEvents,
        CheckHasDeposits,
        ReadSyncState,
        ReadLegacySyncState,
        ReadStatementSources,
        FindDevice,
        ListDevices,
        ListDeclines,
        ReadPaymentCounts,
        ReadFormerKey,
        CheckRevokedKey,
        CheckPayerKey,
        CheckRegistration,
        ReadStatusCause,
        CheckClaim,
        ReadEntryFormat,
        ReadConfirmedTime,
        ReadExpiry,
        ReadPendingCredits,
        ListPendingCredits,
        ListAllowances,
        FindRegistration,
        CheckNoEarlyWrites,
        ReadNoEarlyWritesMark,
        FindExternalTransaction,
        GetDocument,
        ReadShard,
        ListRestoreClaims,
        ListClaims,
        ListOpenWrites,
        ListEvidence,
        ListFeedConsumers,
        ReadFeedExtent,
        ReadRestoreStatus,
        ListExcludedWalletIds,
        ScanQuery {}
