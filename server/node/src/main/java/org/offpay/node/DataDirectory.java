package org.offpay.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.io.DirectoryLock;
import org.offpay.io.DurableFiles;
import org.offpay.node.replica.ReplicaDirectory;

/**
 * A node's data directory, locked against a second process and bound to one node of one cluster.
 */
final class DataDirectory implements AutoCloseable {
  /** Two copies, because no other node can supply the identity if one is damaged. */
  private static final List<String> IDENTITY_FILES = List.of("identity.json", "identity.copy.json");

  record Owner(String clusterId, int nodeId) {}

  private final Path path;
  private final DirectoryLock lock;
  private final Owner owner;

  DataDirectory(Path path, NodeConfig config) throws IOException {
    this.path = path;
    owner = new Owner(config.clusterId(), config.nodeId());
    lock =
        DirectoryLock.acquire(
            path, "data directory " + path + " is in use by another node process");
    try {
      verifyOwner();
      repairIdentity();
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

  Path getClockFile() {
    return path.resolve("clock.json");
  }

  Path getWarmUpDirectory() {
    return path.resolve("warm-up");
  }

  /** Writes the identity files that are missing or damaged, and returns whether there was one. */
  boolean repairIdentity() throws IOException {
    boolean hasRepaired = false;
    for (String name : IDENTITY_FILES) {
      hasRepaired |= DurableFiles.repairFile(path.resolve(name), ConfigCodec.encode(owner));
    }
    return hasRepaired;
  }

  private boolean namesOwner(Path file) {
    try {
      return ConfigCodec.read(file, Owner.class).equals(owner);
    } catch (ConfigException e) {
      return false;
    }
  }

  /** Another node's log and vote would pass every checksum, and break Raft's guarantees. */
  private void verifyOwner() throws IOException {
    List<Path> files = IDENTITY_FILES.stream().map(path::resolve).filter(Files::exists).toList();
    if (!files.isEmpty() && files.stream().noneMatch(this::namesOwner)) {
      Owner actual = ConfigCodec.read(files.get(0), Owner.class);
      throw new IOException(
          "data directory %s belongs to node %d of cluster %s, but this is node %d of cluster %s"
              .formatted(
                  path, actual.nodeId(), actual.clusterId(), owner.nodeId(), owner.clusterId()));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
