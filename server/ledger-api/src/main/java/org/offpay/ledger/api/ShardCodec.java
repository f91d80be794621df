package org.offpay.ledger.api;

import com.fasterxml.jackson.databind.type.TypeFactory;
import java.nio.ByteBuffer;
import java.util.List;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.AddOpenWrite;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.CloseCompensation;
import org.offpay.ledger.api.command.CloseOpenWrite;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.DecideApproval;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.command.EraseRegistration;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.ExcludeWalletId;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.MarkNoEarlyWrites;
import org.offpay.ledger.api.command.PayClaim;
import org.offpay.ledger.api.command.PayCompensatedClaim;
import org.offpay.ledger.api.command.PayRestoreClaim;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RegisterFormerWallet;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.RemoveFeedConsumer;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.ReplaceKeyByReference;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.command.ResumeFeedConsumer;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.command.SetOrderedStatus;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.CheckClaim;
import org.offpay.ledger.api.query.CheckHasDeposits;
import org.offpay.ledger.api.query.CheckNoEarlyWrites;
import org.offpay.ledger.api.query.CheckPayerKey;
import org.offpay.ledger.api.query.CheckRegistration;
import org.offpay.ledger.api.query.CheckRevokedKey;
import org.offpay.ledger.api.query.FindDevice;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ListAccountEvents;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListClaims;
import org.offpay.ledger.api.query.ListDeclines;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.ledger.api.query.ListDevices;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ListExcludedWalletIds;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ListHeldTransactions;
import org.offpay.ledger.api.query.ListOpenWrites;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.api.query.ReadConfirmedTime;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadFeedExtent;
import org.offpay.ledger.api.query.ReadFormerKey;
import org.offpay.ledger.api.query.ReadLegacySyncState;
import org.offpay.ledger.api.query.ReadNames;
import org.offpay.ledger.api.query.ReadNoEarlyWritesMark;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.ledger.api.query.ReadStatementSources;
import org.offpay.ledger.api.query.ReadStatusCause;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ReadWalletReferences;
import org.offpay.ledger.api.query.ReadWalletSettings;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.api.query.SumStatement;

/**
 * Encodes requests and replies as one tag byte followed by {@link Cbor}. Decoding malformed bytes
 * throws {@link IllegalArgumentException}.
 */
public final class ShardCodec {
  /** A request's tag is its index here. Logs store the tags, so only append. */
  private static final List<Class<? extends ShardRequest<?>>> REQUEST_TYPES =
      List.of(
          RegisterWallet.class,
          CreateWallet.class,
          Deposit.class,
          Withdraw.class,
          IssueAllowance.class,
          ReplaceKey.class,
          SetWalletStatus.class,
          Refund.class,
          Compensate.class,
          PutDocument.class,
          SetShardCount.class,
          SetFeedCursor.class,
          RemoveFeedConsumer.class,
          CutSnapshot.class,
          SealOutbox.class,
          ApplyTransfer.class,
          AcknowledgeTransfer.class,
          FlushOutbox.class,
          ReadWallet.class,
          ReadPendingCredits.class,
          ListAllowances.class,
          FindRegistration.class,
          FindExternalTransaction.class,
          GetDocument.class,
          ReadShard.class,
          ReadFeed.class,
          ReadStatement.class,
          ListPayments.class,
          ListEvidence.class,
          ListFeedConsumers.class,
          ReadSnapshotSummary.class,
          ReadSnapshotRows.class,
          ReadSnapshotCredits.class,
          ReadSnapshotDigest.class,
          AddDevice.class,
          RevokeDevice.class,
          EnrolKey.class,
          IssueCappedAllowance.class,
          RefundById.class,
          CompensateClaim.class,
          ResolveWalletReference.class,
          PutDocumentOnce.class,
          RecordRefusal.OfTransaction.class,
          RecordRefusal.OfAllowance.class,
          RecordRefusal.OfRefund.class,
          RecordRefusal.OfRefundById.class,
          RecordRefusal.OfClaim.class,
          FindDevice.class,
          ListDevices.class,
          ReadFormerKey.class,
          CheckClaim.class,
          ReadEntryFormat.class,
          ScanStatement.class,
          ReadNames.class,
          ListDeniedAllowances.class,
          FileRestoreClaim.class,
          PayRestoreClaim.class,
          ListRestoreClaims.class,
          ReportBacklog.class,
          AdvanceExpiry.class,
          ReadStatusCause.class,
          AdvanceClock.class,
          SetSilentGateways.class,
          ConfirmTime.class,
          FileClaim.class,
          PayClaim.class,
          ExcludePayment.class,
          AddOpenWrite.class,
          CloseOpenWrite.class,
          ListClaims.class,
          ListOpenWrites.class,
          RecordRefusal.OfRepeatedRefund.class,
          ReadLegacySyncState.class,
          ReadFeedExtent.class,
          SetOrderedStatus.class,
          HoldRefund.class,
          CheckRevokedKey.class,
          ReadConfirmedTime.class,
          ReadRestoreStatus.class,
          ResumeFeedConsumer.class,
          SetFeedStart.class,
          CloseCompensation.class,
          PayCompensatedClaim.class,
          ExcludeWalletId.class,
          MarkNoEarlyWrites.class,
          ReplaceKeyByReference.class,
          CheckNoEarlyWrites.class,
          ReadNoEarlyWritesMark.class,
          RecordDecline.class,
          ListDeclines.class,
          ReadPaymentCounts.class,
          RegisterFormerWallet.class,
          ListExcludedWalletIds.class,
          HoldClaim.class,
          CheckPayerKey.class,
          CheckRegistration.class,
          SetExpiryMargin.class,
          ControlExpiry.class,
          ReadExpiry.class,
          TransferFunds.class,
          ChargeBack.class,
          RecordRefusal.OfTransfer.class,
          ReadRecipient.class,
          SetAccountEvents.class,
          CheckAccountEvents.class,
          CheckHasDeposits.class,
          ReadWalletReferences.class,
          getAttributedType(),
          ListAccountEvents.class,
          ReadSnapshotFunds.class,
          ListPendingCredits.class,
          DecideApproval.class,
          ListHeldTransactions.class,
          AmendWallet.class,
          RecordRefusal.OfAmendment.class,
          EraseWallet.class,
          EraseRegistration.class,
          ReadWalletSettings.class,
          ReadStatementSources.class,
          ReadSyncState.class,
          SumStatement.class);

  private static final ClassValue<Class<?>> RESULT_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> requestType) {
          return TypeFactory.defaultInstance()
              .constructType(requestType)
              .findTypeParameters(ShardRequest.class)[0]
              .getRawClass();
        }
      };

  private static final int SUCCESS_TAG = 0;
  private static final int REFUSAL_TAG = 1;

  private ShardCodec() {}

  /** Encodes {@code request} for the wire or the log. */
  public static byte[] encodeRequest(ShardRequest<?> request) {
    return encodeTagged(REQUEST_TYPES.indexOf(request.getClass()), request);
  }

  /** Decodes and validates a request. */
  public static ShardRequest<?> decodeRequest(byte[] bytes) {
    return Cbor.decode(bytes, 1, getRequestType(bytes));
  }

  /** Returns the type of an encoded request, without decoding the rest. */
  public static Class<? extends ShardRequest<?>> getRequestType(byte[] bytes) {
    return REQUEST_TYPES.get(readTag(bytes, REQUEST_TYPES.size()));
  }

  /** Returns every request type, in order of tag. */
  public static List<Class<? extends ShardRequest<?>>> listRequestTypes() {
    return REQUEST_TYPES;
  }

  /** Encodes {@code reply}. */
  public static byte[] encodeReply(Reply reply) {
    return reply instanceof Reply.Success success
        ? encodeTagged(SUCCESS_TAG, success.result())
        : encodeTagged(REFUSAL_TAG, reply);
  }

  /**
   * Decodes the reply to {@code request}.
   *
   * @throws RefusalException if the reply is a refusal
   */
  @SuppressWarnings("unchecked") // RESULT_TYPES resolves exactly R.
  public static <R> R decodeReply(ShardRequest<R> request, byte[] bytes) {
    if (readTag(bytes, REFUSAL_TAG + 1) == REFUSAL_TAG) {
      Reply.Refusal refusal = Cbor.decode(bytes, 1, Reply.Refusal.class);
      throw new RefusalException(refusal.code(), refusal.message());
    }
    Class<?> type =
        request instanceof Attributed<?> attributed
            ? getRequestType(attributed.encodedCommand())
            : request.getClass();
    return (R) Cbor.decode(bytes, 1, RESULT_TYPES.get(type));
  }

  @SuppressWarnings("unchecked") // A class literal has no type arguments.
  private static Class<Attributed<?>> getAttributedType() {
    return (Class<Attributed<?>>) (Class<?>) Attributed.class;
  }

  private static byte[] encodeTagged(int tag, Object value) {
    byte[] body = Cbor.encode(value);
    return ByteBuffer.allocate(1 + body.length).put((byte) tag).put(body).array();
  }

  private static int readTag(byte[] bytes, int tagCount) {
    if (bytes.length == 0) {
      throw new IllegalArgumentException("the message is empty");
    }
    int tag = Byte.toUnsignedInt(bytes[0]);
    if (tag >= tagCount) {
      throw new IllegalArgumentException("unknown message tag " + tag);
    }
    return tag;
  }
}
