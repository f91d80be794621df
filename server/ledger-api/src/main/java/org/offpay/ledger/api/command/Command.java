package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ShardRequest;

/**
 * A request that goes through a shard's log.
 *
 * @param <R> the type of its result
 */
public sealed interface Command<R> extends ShardRequest<R>
    permits RegisterWallet,
        AddDevice,
        RevokeDevice,
        EnrolKey,
        ResolveWalletReference,
        PutDocumentOnce,
        RecordRefusal,
        CreateWallet,
        Deposit,
        Debit,
        FileRestoreClaim,
        FileClaim,
        ExcludePayment,
        AddOpenWrite,
        CloseOpenWrite,
        ReplaceKey,
        ExcludeWalletId,
        RegisterFormerWallet,
        HoldClaim,
        MarkNoEarlyWrites,
        ReplaceKeyByReference,
        SetWalletStatus,
        SetOrderedStatus,
        HoldRefund,
        RecordDecline,
        PutDocument,
        SetShardCount,
        AdvanceExpiry,
        ControlExpiry,
        SetExpiryMargin,
        AdvanceClock,
        SetSilentGateways,
        SetFeedCursor,
        RemoveFeedConsumer,
        ResumeFeedConsumer,
        SetFeedStart,
        SetAccountEvents,
        DecideApproval,
        AmendWallet,
        EraseWallet,
        EraseRegistration,
        Attributed,
        CloseCompensation,
        SealOutbox,
        EpochCommand {}
