package org.offpay.admin.backup.restore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.ledger.api.Cbor;

/** The offline directory's list of restores, which a backup from before them does not have. */
record RestoreHistory(List<Restore> restores) {
  private static final String FILE_NAME = "restores.json";

  /**
   * One restore.
   *
   * @param consumers the registered feed consumers that survived it
   * @param consumerIndexes by shard, the first archive index that a registered consumer may have
   *     discarded
   * @param gapIndexes by shard, the first one that any other reader may have discarded
   */
  record Restore(
      long serialFloor, List<String> consumers, List<Long> consumerIndexes, List<Long> gapIndexes) {
    /** A consumer whose registration it lost has discarded every event. */
    List<Long> selectConsumerIndexes(List<String> names) {
      return consumers.containsAll(names) ? consumerIndexes : List.of();
    }
  }

  /** The file's content. A damaged serial floor would be inherited by every later restore. */
  record Stored(List<Restore> restores, @Nullable Long checksum) {}

  static RestoreHistory readFrom(Path offlineDirectory) {
    Path file = offlineDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return new RestoreHistory(List.of());
    }
    Stored stored = ConfigCodec.read(file, Stored.class);
    RestoreHistory history = new RestoreHistory(stored.restores());
    if (stored.checksum() != null && stored.checksum() != history.computeChecksum()) {
      throw new ConfigException(
          file
              + " is damaged: replace it with its copy in the latest offline directory or in the backup's restore-records");
    }
    return history;
  }

  void writeTo(Path offlineDirectory) throws IOException {
    ConfigCodec.write(offlineDirectory.resolve(FILE_NAME), new Stored(restores, computeChecksum()));
  }

  private long computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(Cbor.encode(restores));
    return checksum.getValue();
  }

  RestoreHistory addRestore(Restore restore) {
    return new RestoreHistory(Stream.concat(restores.stream(), Stream.of(restore)).toList());
  }

  RestoreHistory addRestores(RestoreHistory other) {
    return new RestoreHistory(
        Stream.concat(restores.stream(), other.restores.stream()).distinct().toList());
  }

  /** Returns 0 without a restore. */
  long findMaxSerialFloor() {
    return restores.stream().mapToLong(Restore::serialFloor).max().orElse(0);
  }

  /**
   * Returns the lowest of {@code field} among the restores after the one with {@code serialFloor}.
   */
  long findMinIndex(Function<Restore, List<Long>> field, int shard, long serialFloor) {
    return restores.stream()
        .filter(restore -> restore.serialFloor() > serialFloor)
        .map(field)
        .mapToLong(indexes -> shard < indexes.size() ? indexes.get(shard) : 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
