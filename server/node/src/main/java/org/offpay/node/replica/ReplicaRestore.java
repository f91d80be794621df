package org.offpay.node.replica;

import java.io.IOException;
import java.nio.file.Path;
import org.offpay.cluster.config.Topology;
import org.offpay.consensus.RaftHost;
import org.offpay.io.DurableFiles;

/** Turns a store snapshot into a replica of a new cluster. */
public final class ReplicaRestore {
  private ReplicaRestore() {}

  /** Creates a replica in {@code directory}. {@code filesDirectory} stays unchanged. */
  public static void restoreBackup(
      Topology.Shard placement, ReplicaDirectory directory, Path filesDirectory)
      throws IOException {
    DurableFiles.createDirectories(directory.path());
    RaftHost.restoreReplica(
        directory.getRaftDirectory(), ShardReplica.createMembership(placement), filesDirectory);
  }
}
