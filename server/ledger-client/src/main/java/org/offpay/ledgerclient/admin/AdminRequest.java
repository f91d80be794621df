package org.offpay.ledgerclient.admin;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.api.Cbor;

/** A call of the administration service: one tag byte followed by {@link Cbor}. */
public sealed interface AdminRequest {
  /** A request's tag is its index here, so only append. */
  List<Class<? extends AdminRequest>> TYPES =
      List.of(
          OverrideRecovery.class,
          PrepareBackup.class,
          ListBackupFiles.class,
          ReadBackupFile.class,
          DeleteBackup.class,
          GetBackupLogIndex.class,
          ReadLog.class,
          GetRecoveryWait.class,
          EndRecoveryWait.class,
          ReleaseBackup.class,
          ListPacketCopies.class,
          ReadPacketCopy.class,
          ListBackupChecksums.class,
          ReadLogRange.class);

  /** Returns the shard of the replica that the request is for, or -1 if it is for the node. */
  default int shard() {
    return -1;
  }

  /** {@link RecoveryConsent#RESUME} from the tools of release 0.6.0. */
  record OverrideRecovery(int shard) implements AdminRequest {}

  /** See {@link NodeAdminClient#prepareBackup}. */
  record PrepareBackup(int shard, long epoch) implements AdminRequest {}

  /** See {@link NodeAdminClient#listBackupFiles}. */
  record ListBackupFiles(int shard, long epoch) implements AdminRequest {}

  /** See {@link NodeAdminClient#readBackupFile}. */
  record ReadBackupFile(int shard, long epoch, String name, long offset) implements AdminRequest {}

  /** See {@link NodeAdminClient#deleteBackup}. */
  record DeleteBackup(int shard) implements AdminRequest {}

  /** See {@link NodeAdminClient#releaseBackup}. */
  record ReleaseBackup(int shard, long epoch) implements AdminRequest {}

  /** See {@link NodeAdminClient#getBackupLogIndex}. */
  record GetBackupLogIndex(int shard, long epoch) implements AdminRequest {}

  /** See {@link NodeAdminClient#readLog}. */
  record ReadLog(int shard, long fromIndex) implements AdminRequest {}

  /** See {@link NodeAdminClient#getRecoveryWait}. */
  record GetRecoveryWait(int shard) implements AdminRequest {}

  /** See {@link NodeAdminClient#endRecoveryWait}. */
  record EndRecoveryWait(int shard, RecoveryWait expectedWait) implements AdminRequest {}

  /** See {@link NodeAdminClient#listPacketCopies}. */
  record ListPacketCopies() implements AdminRequest {}

  /** See {@link NodeAdminClient#readPacketCopy}. */
  record ReadPacketCopy(String name) implements AdminRequest {}

  /** See {@link NodeAdminClient#listBackupChecksums}. */
  record ListBackupChecksums(int shard, long epoch) implements AdminRequest {}

  /** See {@link NodeAdminClient#readLogRange}. */
  record ReadLogRange(int shard, long fromIndex, long lastIndex) implements AdminRequest {}

  /** Encodes {@code request} for the wire. */
  static byte[] encode(AdminRequest request) {
    byte[] body = Cbor.encode(request);
    return ByteBuffer.allocate(1 + body.length)
        .put((byte) TYPES.indexOf(request.getClass()))
        .put(body)
        .array();
  }

  /** Decodes a request, or throws {@link IllegalArgumentException}. */
  static AdminRequest decode(byte[] bytes) {
    int tag = bytes.length == 0 ? -1 : bytes[0];
    if (tag < 0 || tag >= TYPES.size()) {
      throw new IllegalArgumentException("unknown administration request tag " + tag);
    }
    return Cbor.decode(Arrays.copyOfRange(bytes, 1, bytes.length), TYPES.get(tag));
  }
}
