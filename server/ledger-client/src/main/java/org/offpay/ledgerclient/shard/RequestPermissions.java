package org.offpay.ledgerclient.shard;

import java.util.Set;
import java.util.function.BooleanSupplier;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.api.query.CheckRevokedKey;
import org.offpay.ledger.api.query.FindDevice;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListDeclines;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadConfirmedTime;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadLegacySyncState;
import org.offpay.ledger.api.query.ReadNames;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadStatementSources;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledgerclient.placement.HealingSettings;
import org.offpay.transport.RpcException;

/** Which role may send which shard request. */
final class RequestPermissions {
  /** A compromised gateway must not be able to undo its revocation or replace the bank's keys. */
  private static final Set<String> OPERATOR_DOCUMENTS =
      Set.of(Topology.DOCUMENT_NAME, "key-ring", HealingSettings.DOCUMENT_NAME);

  /** What the public API needs. Any request that is not listed is bank-only. */
  private static final Set<Class<?>> PUBLIC_REQUESTS =
      Set.of(
          EnrolKey.class,
          FileClaim.class,
          FileRestoreClaim.class,
          IssueAllowance.class,
          IssueCappedAllowance.class,
          Refund.class,
          RefundById.class,
          HoldClaim.class,
          HoldRefund.class,
          RecordDecline.class,
          ListDeclines.class,
          RecordRefusal.OfAllowance.class,
          RecordRefusal.OfRefund.class,
          RecordRefusal.OfRefundById.class,
          RecordRefusal.OfRepeatedRefund.class,
          FlushOutbox.class,
          PutDocument.class,
          ReportBacklog.class,
          CheckRevokedKey.class,
          FindDevice.class,
          GetDocument.class,
          ListAllowances.class,
          ListDeniedAllowances.class,
          ListPayments.class,
          ListRestoreClaims.class,
          ReadEntryFormat.class,
          ReadNames.class,
          ListPendingCredits.class,
          ReadPendingCredits.class,
          ReadShard.class,
          ReadStatementSources.class,
          ReadSyncState.class,
          ReadLegacySyncState.class,
          ReadWallet.class,
          ScanStatement.class);

  private RequestPermissions() {}

  /**
   * Decodes a request, or throws {@code FORBIDDEN}. A public gateway's is parsed only if its type
   * is public.
   */
  static ShardRequest<?> decodePermitted(
      Identity caller, byte[] encodedRequest, BooleanSupplier isShardActive) {
    Class<?> type = ShardCodec.getRequestType(encodedRequest);
    if (caller.role() != Role.PUBLIC_GATEWAY || PUBLIC_REQUESTS.contains(type)) {
      ShardRequest<?> request = ShardCodec.decodeRequest(encodedRequest);
      if (isAllowed(caller, request, isShardActive)) {
        return request;
      }
    }
    throw new RpcException(
        RpcException.Reason.FORBIDDEN, caller + " may not send " + type.getSimpleName());
  }

  private static boolean isAllowed(
      Identity caller, ShardRequest<?> request, BooleanSupplier isShardActive) {
    if (request instanceof ReportBacklog report) {
      return caller.role().isGateway()
          && caller.name().equals(Identity.ofGateway(report.gatewayId()).name());
    }
    if (request instanceof AdvanceExpiry
        || request instanceof AdvanceClock
        || request instanceof SetExpiryMargin
        || request instanceof SetSilentGateways) {
      return false;
    }
    if (request instanceof CutSnapshot cut && !cut.isWithinLimit(System.currentTimeMillis())) {
      return false;
    }
    boolean isTransferStep =
        request instanceof ApplyTransfer
            || request instanceof AcknowledgeTransfer
            || request instanceof SealOutbox;
    return switch (caller.role()) {
      case NODE ->
          isTransferStep
              || request instanceof SetShardCount
              || request instanceof GetDocument
              || request instanceof ReadShard
              || request instanceof ReadConfirmedTime
              || request instanceof ReadExpiry;
      case PUBLIC_GATEWAY ->
          !(request instanceof PutDocument put) || put.name().equals(caller.name() + "-protocol");
      case GATEWAY, BANK_GATEWAY -> !isTransferStep && !changesCluster(request);
      case OPERATOR -> !isTransferStep;
      case AUDITOR, SUPPORT, FUNDING, FRAUD -> isRead(request);
      // add-shards copies the feed's consumers and setting to a shard before it activates it.
      case INFRASTRUCTURE ->
          isRead(request)
              || changesCluster(request)
              || ((request instanceof SetFeedCursor || request instanceof SetAccountEvents)
                  && !isShardActive.getAsBoolean());
    };
  }

  private static boolean isRead(ShardRequest<?> request) {
    return request instanceof Query || request instanceof CutSnapshot;
  }

  private static boolean changesCluster(ShardRequest<?> request) {
    return request instanceof SetShardCount
        || request instanceof ConfirmTime
        || request instanceof ControlExpiry
        || request instanceof SetFeedStart
        || (request instanceof PutDocumentOnce once && changesCluster(once.update()))
        || (request instanceof PutDocument put && OPERATOR_DOCUMENTS.contains(put.name()));
  }
}
