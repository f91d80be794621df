package org.offpay.admin;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.Topology;
import org.offpay.io.DurableFiles;

/**
 * The shards of {@code init} that have no log yet, one file each. A first start and a replaced disk
 * look the same to a node, so only this record permits a founding.
 */
public record PendingFoundings(ClusterDirectory directory) {
  /** {@code foundingIds} is by node id, and empty until every member has answered once. */
  record Founding(Map<Integer, String> foundingIds) {}

  /** Permits the founding of every shard of a new bank. */
  public void addAllShards() throws IOException {
    for (Topology.Shard shard : directory.readTopology().shards()) {
      saveFounding(shard.id(), new Founding(Map.of()));
    }
  }

  boolean isEmpty() {
    return !Files.isDirectory(getPath());
  }

  Optional<Founding> findFounding(int shardId) throws IOException {
    Path file = getFile(shardId);
    try {
      return Optional.of(
          ConfigCodec.decode(Files.readAllBytes(file), Founding.class, file.toString()));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  void saveFounding(int shardId, Founding founding) throws IOException {
    ConfigCodec.write(getFile(shardId), founding);
  }

  void deleteFounding(int shardId) throws IOException {
    try {
      if (Files.deleteIfExists(getFile(shardId))) {
        DurableFiles.sync(getPath());
        Files.delete(getPath());
      }
    } catch (DirectoryNotEmptyException | NoSuchFileException e) {
      // Another shard is pending, or a concurrent command has deleted the directory.
    }
  }

  private Path getFile(int shardId) {
    return getPath().resolve("shard-" + shardId + ".json");
  }

  private Path getPath() {
    return directory.getPath().resolve("pending-foundings");
  }
}
