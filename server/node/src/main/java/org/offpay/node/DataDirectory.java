package org.offpay.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.io.DirectoryLock;
import org.offpay.node.replica.ReplicaDirectory;

/**
 * A node's data directory, locked against a second process and bound to one node of one cluster.
 */
final class DataDirectory implements AutoCloseable {
  private static final String IDENTITY_FILE = "identity.json";

  record Owner(String clusterId, int nodeId) {}

  private final Path path;
  private final DirectoryLock lock;

  DataDirectory(Path path, NodeConfig config) throws IOException {
    this.path = path;
    lock =
        DirectoryLock.acquire(
            path, "data directory " + path + " is in use by another node process");
    try {
      verifyOwner(new Owner(config.clusterId(), config.nodeId()));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  Path getPath() {
    return path;
  }

  ReplicaDirectory getReplicaDirectory(int shard) {
    return new ReplicaDirectory(path.resolve("shard-" + shard));
  }

  Path getWarmUpDirectory() {
    return path.resolve("warm-up");
  }

  /** Another node's log and vote would pass every checksum, and break Raft's guarantees. */
  private void verifyOwner(Owner expected) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      ConfigCodec.write(file, expected);
    }
    Owner actual = ConfigCodec.read(file, Owner.class);
    if (!actual.equals(expected)) {
      throw new IOException(
          "data directory %s belongs to node %d of cluster %s, but this is node %d of cluster %s"
              .formatted(
                  path,
                  actual.nodeId(),
                  actual.clusterId(),
                  expected.nodeId(),
                  expected.clusterId()));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
