package org.offpay.node.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import org.offpay.cluster.config.FileNames;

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

  /** Returns this shard's directory in the backup from which the node was restored. */
  Optional<Path> findArchiveSource() {
    try {
      String backup = Files.readString(path.resolveSibling(FileNames.ARCHIVE_SOURCE)).strip();
      return Optional.of(Path.of(backup).resolve(path.getFileName()));
    } catch (IOException | InvalidPathException e) {
      return Optional.empty();
    }
  }
}
