package org.offpay.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.admin.AdminRequest;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.admin.PacketCopyExport;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.admin.RecoveryWait;
import org.offpay.node.proposal.AdmissionLimit;
import org.offpay.node.replica.LogExport;
import org.offpay.node.replica.ReplicaBackup;
import org.offpay.node.replica.ShardReplica;
import org.offpay.transport.ServiceHandler;

/** Serves {@link NodeAdminClient}, one call at a time and off the I/O threads. */
final class AdminService implements ServiceHandler, AutoCloseable {
  private static final byte[] EMPTY_RESPONSE = new byte[0];

  private final HostedReplicas replicas;
  private final PacketCopyExport packetCopies;
  private final AdmissionLimit limit =
      new AdmissionLimit("the unanswered administration calls", 128 << 10);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("administration", true));

  AdminService(HostedReplicas replicas, PacketCopyExport packetCopies) {
    this.replicas = replicas;
    this.packetCopies = packetCopies;
  }

  @Override
  public CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf payload) {
    byte[] encoded = ByteBufUtil.getBytes(payload);
    return limit.admitCall(
        encoded.length,
        () ->
            CompletableFuture.completedFuture(AdminRequest.decode(encoded))
                .thenComposeAsync(this::executeRequest, executor));
  }

  private CompletableFuture<byte[]> executeRequest(AdminRequest request) {
    try {
      if (request instanceof AdminRequest.ListPacketCopies) {
        return CompletableFuture.completedFuture(Cbor.encode(packetCopies.listFiles()));
      }
      if (request instanceof AdminRequest.ReadPacketCopy read) {
        return CompletableFuture.completedFuture(packetCopies.readFile(read.name()));
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return executeReplicaRequest(request);
  }

  private CompletableFuture<byte[]> executeReplicaRequest(AdminRequest request) {
    ShardReplica replica =
        replicas
            .findReplica(request.shard())
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "this node runs no replica of shard " + request.shard()));
    if (request instanceof AdminRequest.OverrideRecovery) {
      if (!replica.getGroup().grantConsent(RecoveryConsent.RESUME)) {
        throw new IllegalArgumentException(
            "shard "
                + request.shard()
                + " cannot resume: repeat the command with this node's release");
      }
      return CompletableFuture.completedFuture(Cbor.encode(true));
    }
    if (replica.getGroup().isExportOnly()
        && (request instanceof AdminRequest.ReadLog
            || request instanceof AdminRequest.ReadLogRange
            || request instanceof AdminRequest.GetBackupLogIndex)) {
      throw new IllegalArgumentException(
          "shard "
              + request.shard()
              + " is export-only, and a continuous backup may hold commits that it has lost");
    }
    if (request instanceof AdminRequest.ReadLog read) {
      return LogExport.readChunk(replica.getGroup(), read.fromIndex(), executor)
          .thenApply(Cbor::encode);
    }
    if (request instanceof AdminRequest.ReadLogRange read) {
      return LogExport.readRange(replica.getGroup(), read.fromIndex(), read.lastIndex(), executor)
          .thenApply(Cbor::encode);
    }
    if (request instanceof AdminRequest.ListBackupChecksums list) {
      return replica
          .getBackup()
          .listChecksums(list.epoch(), replica.getGroup(), executor)
          .thenApply(Cbor::encode);
    }
    if (request instanceof AdminRequest.ListBackupFiles list) {
      return replica.getBackup().listFiles(list.epoch(), executor).thenApply(Cbor::encode);
    }
    try {
      if (request instanceof AdminRequest.GetRecoveryWait) {
        return CompletableFuture.completedFuture(Cbor.encode(getWait(request.shard(), replica)));
      }
      if (request instanceof AdminRequest.EndRecoveryWait end) {
        RecoveryWait wait = getWait(request.shard(), replica);
        RecoveryConsent consent = wait.consent();
        return CompletableFuture.completedFuture(
            Cbor.encode(
                consent != null
                    && wait.equals(end.expectedWait())
                    && replica.getGroup().grantConsent(consent)));
      }
      return CompletableFuture.completedFuture(accessBackup(replica.getBackup(), request));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private RecoveryWait getWait(int shard, ShardReplica replica) throws IOException {
    RecoveryConsent consent = replica.getGroup().findAwaitedConsent().orElse(null);
    return new RecoveryWait(
        consent, consent == RecoveryConsent.FOUND ? replicas.getOrCreateFoundingId(shard) : "");
  }

  private static byte[] accessBackup(ReplicaBackup backup, AdminRequest request)
      throws IOException {
    if (request instanceof AdminRequest.ReadBackupFile read) {
      return backup.readChunk(read.epoch(), read.name(), read.offset());
    }
    if (request instanceof AdminRequest.GetBackupLogIndex get) {
      return Cbor.encode(backup.getLogIndex(get.epoch()));
    }
    if (request instanceof AdminRequest.PrepareBackup prepare) {
      backup.prepareFiles(prepare.epoch());
    } else if (request instanceof AdminRequest.ReleaseBackup release) {
      backup.releaseFiles(release.epoch());
    } else {
      backup.deleteFiles();
    }
    return EMPTY_RESPONSE;
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
