package org.offpay.node.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.offpay.cluster.config.Topology;
import org.offpay.consensus.RaftHost;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.Ledger;
import org.offpay.storage.ShardStore;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

/** Turns the files of a {@link ReplicaBackup} into a replica of a new cluster. */
public final class ReplicaRestore {
  /** These name the old cluster's processes. Without them, the new cluster uses its version 0. */
  private static final Set<String> HOST_SPECIFIC_DOCUMENTS =
      Set.of(Topology.DOCUMENT_NAME, "key-ring");

  private ReplicaRestore() {}

  /** Creates a replica in {@code directory}. {@code filesDirectory} stays unchanged. */
  public static void restoreBackup(
      Topology.Shard placement, ReplicaDirectory directory, Path filesDirectory)
      throws IOException {
    DurableFiles.createDirectories(directory.path());
    Path staging = directory.getBackupDirectory();
    FileUtils.deleteDirectory(staging.toFile());
    // A store hard-links its snapshot, and the backup may be on another file system.
    Path original = staging.resolve("original");
    FileUtils.copyDirectory(filesDirectory.toFile(), original.toFile());
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        ShardStore store =
            ShardStore.restoreSnapshot(
                environment, StoreLimits.DEFAULT, staging.resolve("store"), original)) {
      Ledger.deleteDocuments(store.getRows(), HOST_SPECIFIC_DOCUMENTS);
      Path snapshot = Files.createDirectory(staging.resolve("snapshot"));
      store.saveSnapshot(snapshot).join();
      RaftHost.restoreReplica(
          directory.getRaftDirectory(), ShardReplica.createMembership(placement), snapshot);
    } finally {
      FileUtils.deleteDirectory(staging.toFile());
    }
  }
}
