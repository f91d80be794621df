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
import org.offpay.ledgerclient.admin.RecoveryConsent;

/**
 * The shards of {@code init} or of a restore that await their first start, one file each. To a node
 * it looks like a replaced or old disk, so only this record permits it.
 */
public record PendingFoundings(ClusterDirectory directory) {
  /**
   * The permission for one shard.
   *
   * @param consent {@code FOUND}, or {@code SOLE_MEMBER} for a restored shard
   * @param foundingIds by node id, and empty until every member has asked for {@code FOUND}
   */
  record Founding(RecoveryConsent consent, Map<Integer, String> foundingIds) {}

  /** Permits the founding of every shard of a new bank. */
  public void addAllShards() throws IOException {
    for (Topology.Shard shard : directory.readTopology().shards()) {
      saveFounding(shard.id(), new Founding(RecoveryConsent.FOUND, Map.of()));
    }
  }

  /**
   * Permits the first start of each restored shard that has one replica. Others need no consent.
   */
  public void addRestoredShards() throws IOException {
    for (Topology.Shard shard : directory.readTopology().shards()) {
      if (shard.replicas().size() == 1) {
        saveFounding(shard.id(), new Founding(RecoveryConsent.SOLE_MEMBER, Map.of()));
      }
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
