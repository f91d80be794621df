package org.offpay.admin.backup;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupManifest.BackupFile;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.OfflineKeys;
import org.offpay.ledger.api.Limits;

/**
 * Creates a new cluster from a backup. It keeps the bank's keys, so receipts stay the same, and has
 * a new TLS authority, so no server of the old cluster can join it.
 */
public final class BackupRestorer {
  /** Installs a shard's backup files as a stopped node's replica. */
  public interface ReplicaInstaller {
    void restoreReplica(Path nodeDirectory, Path dataDirectory, int shardId, Path filesDirectory)
        throws IOException;
  }

  private final Path backupDirectory;
  private final Path offlineDirectory;
  private final ReplicaInstaller installer;
  private final BackupManifest manifest;

  /** {@code offlineDirectory} holds the offline keys of the cluster that was backed up. */
  public BackupRestorer(Path backupDirectory, Path offlineDirectory, ReplicaInstaller installer) {
    this.backupDirectory = backupDirectory;
    this.offlineDirectory = offlineDirectory;
    this.installer = installer;
    manifest =
        ConfigCodec.read(backupDirectory.resolve(BackupManifest.FILE_NAME), BackupManifest.class);
  }

  public BackupManifest getManifest() {
    return manifest;
  }

  /** Verifies the backup and the keys, then writes a cluster directory with each node's data. */
  public void restoreCluster(ClusterDirectory directory, ClusterLayout layout) throws IOException {
    int shardCount = manifest.shards().size();
    Limits.requireRange("shard count", layout.shardCount(), shardCount, shardCount);
    OfflineKeys offlineKeys = KeyFiles.readOfflineKeys(offlineDirectory);
    KeyRing ring = manifest.keyRing().decodeRing();
    if (!ring.getBankId().equals(offlineKeys.root().getBankId())) {
      throw new IllegalArgumentException(
          offlineDirectory + " does not hold the root key of bank " + ring.getBankId());
    }
    verifyFiles();
    ClusterProvisioner.createCluster(
        directory,
        layout,
        (newOfflineDirectory, gatewayDirectories) -> {
          KeyFiles.copyOfflineKeys(offlineDirectory, newOfflineDirectory);
          return KeyFiles.restoreBank(offlineKeys, ring, gatewayDirectories);
        },
        manifest.foundingShardCount());
    try {
      installReplicas(directory);
    } catch (IOException | RuntimeException e) {
      // A shard without its data would start as an empty ledger that signs for the bank.
      FileUtils.cleanDirectory(directory.getPath().toFile());
      throw e;
    }
  }

  private void installReplicas(ClusterDirectory directory) throws IOException {
    for (Topology.Shard shard : directory.readTopology().shards()) {
      for (int nodeId : shard.replicas()) {
        Path nodeDirectory = directory.getServerDirectory(ServerId.ofNode(nodeId));
        installer.restoreReplica(
            nodeDirectory,
            nodeDirectory.resolve(FileNames.DATA_DIRECTORY),
            shard.id(),
            BackupManifest.getShardDirectory(backupDirectory, shard.id()));
      }
    }
  }

  private void verifyFiles() throws IOException {
    for (int shardId = 0; shardId < manifest.shards().size(); shardId++) {
      Path directory = BackupManifest.getShardDirectory(backupDirectory, shardId);
      for (BackupFile expected : manifest.shards().get(shardId).files()) {
        if (!BackupFile.readFile(directory, expected.name()).equals(expected)) {
          throw new IOException(
              directory.resolve(expected.name())
                  + " is damaged: its size or checksum differs from "
                  + BackupManifest.FILE_NAME);
        }
      }
    }
  }
}
