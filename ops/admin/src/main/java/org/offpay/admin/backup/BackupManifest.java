package org.offpay.admin.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.io.Checksums;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileChecksum;
import org.offpay.ledger.api.query.SnapshotTotals;

/**
 * The {@code backup.json} of a backup directory. It is written last, so a backup without it is
 * incomplete.
 *
 * @param startedAtMillis the backup holds every receipt issued before this time
 * @param keyRing holds the online keys only in wrapped form; a restore needs the offline keys
 * @param shards ordered by shard id
 */
public record BackupManifest(
    long epoch,
    long startedAtMillis,
    int foundingShardCount,
    SnapshotTotals totals,
    KeyRingDocument keyRing,
    List<ShardBackup> shards) {
  static final String FILE_NAME = "backup.json";

  /** Holds the {@link BackupFile} of the manifest. Releases before 0.7.0 wrote none. */
  static final String CHECKSUM_FILE_NAME = "backup.checksum";

  /** One shard's state, which reflects exactly the feed records before {@code feedPosition}. */
  public record ShardBackup(long feedPosition, List<BackupFile> files) {}

  /**
   * A file in a shard's directory.
   *
   * @param crc32 the other half of its {@link FileChecksum}; null before release 0.8.0
   */
  public record BackupFile(
      String name,
      long sizeBytes,
      long crc32c,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long crc32) {
    /** Describes the file {@code name} as it is on disk. */
    static BackupFile readFile(Path shardDirectory, String name) throws IOException {
      Path file = resolveFile(shardDirectory, name);
      return create(name, Files.size(file), FileChecksum.computeValue(file));
    }

    static BackupFile create(String name, long sizeBytes, long checksum) {
      return new BackupFile(
          name, sizeBytes, checksum >>> Integer.SIZE, Integer.toUnsignedLong((int) checksum));
    }

    /** Returns its {@link FileChecksum}. {@code crc32} must not be null. */
    public long combineChecksums() {
      return (crc32c << Integer.SIZE) | requireNonNull(crc32);
    }

    boolean matches(BackupFile actual) {
      return sizeBytes == actual.sizeBytes
          && crc32c == actual.crc32c
          && (crc32 == null || crc32.equals(actual.crc32));
    }
  }

  static BackupManifest readFrom(Path backupDirectory) throws IOException {
    Path file = backupDirectory.resolve(FILE_NAME);
    byte[] content = ConfigCodec.readBytes(file);
    Path checksumFile = backupDirectory.resolve(CHECKSUM_FILE_NAME);
    if (Files.exists(checksumFile)
        && !ChecksummedRecords.readRecord(checksumFile, BackupFile.class)
            .equals(describeContent(content))) {
      throw new CorruptStorageException(
          file, "its size or checksum differs from " + CHECKSUM_FILE_NAME);
    }
    return ConfigCodec.decode(content, BackupManifest.class, file.toString());
  }

  void writeTo(Path backupDirectory) throws IOException {
    byte[] content = ConfigCodec.encode(this);
    ChecksummedRecords.writeRecord(
        backupDirectory.resolve(CHECKSUM_FILE_NAME), describeContent(content));
    DurableFiles.write(backupDirectory.resolve(FILE_NAME), content);
  }

  private static BackupFile describeContent(byte[] content) {
    return new BackupFile(
        FILE_NAME,
        content.length,
        Integer.toUnsignedLong(Checksums.computeCrc32c(content, 0, content.length)),
        null);
  }

  static Path getShardDirectory(Path backupDirectory, int shardId) {
    return backupDirectory.toAbsolutePath().normalize().resolve("shard-" + shardId);
  }

  /** Nodes choose the names, so a name must not lead outside {@code shardDirectory}. */
  static Path resolveFile(Path shardDirectory, String name) throws IOException {
    Path file = shardDirectory.resolve(name).normalize();
    if (!file.startsWith(shardDirectory)) {
      throw new IOException("backup file name '" + name + "' leads outside " + shardDirectory);
    }
    return file;
  }
}
