package org.offpay.admin.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.BackupManifest.BackupFile;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.storage.SnapshotVerifier;

/**
 * A complete copy of all shards at one cut.
 *
 * @param position null in a backup that no log continues
 */
public record BaseBackup(Path directory, BackupManifest manifest, @Nullable LogPosition position) {
  static final String POSITION_FILE = "log-position";

  /**
   * Where the saved logs continue a backup.
   *
   * @param timeMillis the latest time of any shard at the cut
   * @param nextIndexes by shard, the first entry that the backup does not reflect
   */
  public record LogPosition(long timeMillis, List<Long> nextIndexes) {
    /** A shard that was added later starts empty, at its first entry. */
    public long getNextIndex(int shard) {
      return shard < nextIndexes.size() ? nextIndexes.get(shard) : 1;
    }
  }

  static BaseBackup read(Path directory, boolean hasLog) throws IOException {
    return new BaseBackup(
        directory,
        BackupManifest.readFrom(directory),
        hasLog
            ? ChecksummedRecords.readRecord(directory.resolve(POSITION_FILE), LogPosition.class)
            : null);
  }

  /** Returns the earliest time to which this backup can be restored. */
  public long getTimeMillis() {
    return position == null ? manifest.startedAtMillis() : position.timeMillis();
  }

  /** Returns false once the base has been deleted. */
  public boolean isPresent() {
    return Files.exists(directory.resolve(BackupManifest.FILE_NAME));
  }

  public boolean hasManifestChecksum() {
    return Files.exists(directory.resolve(BackupManifest.CHECKSUM_FILE_NAME));
  }

  /** Decodes the key ring in the manifest, and verifies its signature. */
  public KeyRing decodeRing() throws IOException {
    try {
      return manifest.keyRing().decodeRing();
    } catch (MalformedMessageException e) {
      throw new IOException(directory.resolve(BackupManifest.FILE_NAME) + " is damaged", e);
    }
  }

  public Path getShardDirectory(int shard) {
    return BackupManifest.getShardDirectory(directory, shard);
  }

  /** Reads every file, and throws for the first that is damaged. */
  public void verifyFiles() throws IOException {
    verifyFiles(file -> false);
  }

  /** As {@link #verifyFiles()}, but checks only the size of a file that {@code isSkipped}. */
  public void verifyFiles(Predicate<BackupFile> isSkipped) throws IOException {
    ShardTasks.runAll(
        manifest.shards().size(),
        Runtime.getRuntime().availableProcessors(),
        shard -> {
          verifyShard(shard, isSkipped);
          return shard;
        });
  }

  private void verifyShard(int shard, Predicate<BackupFile> isSkipped) throws IOException {
    Path shardDirectory = getShardDirectory(shard);
    Set<String> skippedNames = new HashSet<>();
    for (BackupFile expected : manifest.shards().get(shard).files()) {
      if (isSkipped.test(expected)
          && Files.size(BackupManifest.resolveFile(shardDirectory, expected.name()))
              == expected.sizeBytes()) {
        skippedNames.add(expected.name());
      } else if (!expected.matches(BackupFile.readFile(shardDirectory, expected.name()))) {
        throw new IOException(
            shardDirectory.resolve(expected.name())
                + " is damaged: its size or checksum differs from "
                + BackupManifest.FILE_NAME);
      }
    }
    // An earlier release computed those checksums over whatever a node sent.
    SnapshotVerifier.verifySnapshot(shardDirectory, skippedNames);
  }
}
