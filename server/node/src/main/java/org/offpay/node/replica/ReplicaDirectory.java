package org.offpay.node.replica;

import java.nio.file.Path;

/** The layout of one replica's files under {@code path}. */
public record ReplicaDirectory(Path path) {
  /** Holds all durable state: the log, the vote and the last snapshot. */
  public Path getRaftDirectory() {
    return path.resolve("raft");
  }

  /** Holds the working copy of the ledger, which every start builds again. */
  public Path getStoreDirectory() {
    return path.resolve("store");
  }

  /** Identifies this directory to the operator who founds the shard. */
  public Path getFoundingIdFile() {
    return path.resolve("founding-id");
  }

  /** Holds a backup until the operator has downloaded it or the replica restarts. */
  Path getBackupDirectory() {
    return path.resolve("backup");
  }
}
