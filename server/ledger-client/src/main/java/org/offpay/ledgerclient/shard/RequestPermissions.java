package org.offpay.ledgerclient.shard;

import java.util.Set;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadShard;

/** Which role may send which shard request. */
final class RequestPermissions {
  /** A compromised gateway must not be able to undo its revocation or replace the bank's keys. */
  private static final Set<String> OPERATOR_DOCUMENTS = Set.of(Topology.DOCUMENT_NAME, "key-ring");

  private RequestPermissions() {}

  static boolean isAllowed(Identity caller, ShardRequest<?> request) {
    if (request instanceof ReportBacklog report) {
      return caller.equals(Identity.ofGateway(report.gatewayId()));
    }
    if (request instanceof AdvanceExpiry
        || request instanceof AdvanceClock
        || request instanceof SetSilentGateways) {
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
              || request instanceof ReadShard;
      case GATEWAY -> !isTransferStep && !changesCluster(request);
      case OPERATOR -> !isTransferStep;
      case AUDITOR -> request instanceof Query || request instanceof CutSnapshot;
    };
  }

  private static boolean changesCluster(ShardRequest<?> request) {
    return request instanceof SetShardCount
        || request instanceof ConfirmTime
        || (request instanceof PutDocumentOnce once && changesCluster(once.update()))
        || (request instanceof PutDocument put && OPERATOR_DOCUMENTS.contains(put.name()));
  }
}
