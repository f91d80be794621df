package org.offpay.ledgerclient.admin;

import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Service;

/**
 * Calls one node's administration service, which needs the operator role. A call is repeated only
 * after a failed link.
 */
public final class NodeAdminClient {
  /** The most bytes that {@link #readBackupFile} returns. */
  public static final int MAX_CHUNK_BYTES = 1 << 20;

  private static final long TIMEOUT_MILLIS = 60_000;

  /** Short, so that a paused leader delays a backup follower little more than an election does. */
  private static final long LOG_TIMEOUT_MILLIS = 5_000;

  private static final long RECOVERY_TIMEOUT_MILLIS = 10_000;

  private final ShardClient client;
  private final int nodeId;

  public NodeAdminClient(ShardClient client, int nodeId) {
    this.client = client;
    this.nodeId = nodeId;
  }

  public int getNodeId() {
    return nodeId;
  }

  /** Returns the consent for which the replica waits. */
  public CompletableFuture<RecoveryWait> getRecoveryWait(int shard) {
    return call(new AdminRequest.GetRecoveryWait(shard), RECOVERY_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, RecoveryWait.class));
  }

  /** Gives the consent of {@code expectedWait}, and returns false if the replica's wait differs. */
  public CompletableFuture<Boolean> endRecoveryWait(int shard, RecoveryWait expectedWait) {
    return call(new AdminRequest.EndRecoveryWait(shard, expectedWait), RECOVERY_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, Boolean.class));
  }

  /**
   * Makes the replica save its whole state when it cuts {@code epoch}. Call it for every shard
   * before any shard is asked to cut that epoch.
   */
  public CompletableFuture<Void> prepareBackup(int shard, long epoch) {
    return call(new AdminRequest.PrepareBackup(shard, epoch)).thenRun(() -> {});
  }

  /**
   * Waits until the replica has cut {@code epoch}, and lists the backup's files. Fails if the
   * replica skipped the epoch or has restarted; then prepare a later epoch.
   */
  public CompletableFuture<BackupListing> listBackupFiles(int shard, long epoch) {
    return call(new AdminRequest.ListBackupFiles(shard, epoch))
        .thenApply(response -> Cbor.decode(response, BackupListing.class));
  }

  /** Tells which listed files an earlier backup may hold. It fails on a node of release 0.7.0. */
  public CompletableFuture<BackupChecksums> listBackupChecksums(int shard, long epoch) {
    return call(new AdminRequest.ListBackupChecksums(shard, epoch))
        .thenApply(response -> Cbor.decode(response, BackupChecksums.class));
  }

  /** Reads the chunk of a listed file that starts at {@code offset}. */
  public CompletableFuture<byte[]> readBackupFile(int shard, long epoch, String name, long offset) {
    return call(new AdminRequest.ReadBackupFile(shard, epoch, name, offset));
  }

  /** Undoes one {@link #prepareBackup}, whose hard links keep obsolete files on the node's disk. */
  public CompletableFuture<Void> releaseBackup(int shard, long epoch) {
    return call(new AdminRequest.ReleaseBackup(shard, epoch)).thenRun(() -> {});
  }

  /** Deletes all of the replica's backups, as the tools before release 0.7.0 do. */
  public CompletableFuture<Void> deleteBackup(int shard) {
    return call(new AdminRequest.DeleteBackup(shard)).thenRun(() -> {});
  }

  /** Returns the index of the first log entry that the listed backup does not reflect. */
  public CompletableFuture<Long> getBackupLogIndex(int shard, long epoch) {
    return call(new AdminRequest.GetBackupLogIndex(shard, epoch))
        .thenApply(response -> Cbor.decode(response, Long.class));
  }

  /**
   * Reads the entry {@code fromIndex} and about {@link #MAX_CHUNK_BYTES} of the committed entries
   * after it. Fails unless the node leads the shard.
   */
  public CompletableFuture<LogChunk> readLog(int shard, long fromIndex) {
    return call(new AdminRequest.ReadLog(shard, fromIndex), LOG_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, LogChunk.class));
  }

  /**
   * As {@link #readLog}, but reads up to the committed entry {@code lastIndex}, unless that takes
   * over four times the bytes. It fails on a node of release 0.7.0.
   */
  public CompletableFuture<LogChunk> readLogRange(int shard, long fromIndex, long lastIndex) {
    return call(new AdminRequest.ReadLogRange(shard, fromIndex, lastIndex), LOG_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, LogChunk.class));
  }

  public CompletableFuture<PacketCopyListing> listPacketCopies() {
    return call(new AdminRequest.ListPacketCopies(), LOG_TIMEOUT_MILLIS)
        .thenApply(response -> Cbor.decode(response, PacketCopyListing.class));
  }

  /** Reads a listed file, which is empty if the node has deleted it since. */
  public CompletableFuture<byte[]> readPacketCopy(String name) {
    return call(new AdminRequest.ReadPacketCopy(name));
  }

  private CompletableFuture<byte[]> call(AdminRequest request) {
    return call(request, TIMEOUT_MILLIS);
  }

  private CompletableFuture<byte[]> call(AdminRequest request, long timeoutMillis) {
    return client.callNode(
        nodeId, Service.ADMINISTRATION, AdminRequest.encode(request), timeoutMillis);
  }
}
