package org.offpay.admin.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.io.Checksums;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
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

  /** A file in a shard's directory. */
  public record BackupFile(String name, long sizeBytes, long crc32c) {
    /** Describes the file {@code name} as it is on disk. */
    static BackupFile readFile(Path shardDirectory, String name) throws IOException {
      Path file = resolveFile(shardDirectory, name);
      return new BackupFile(
          name, Files.size(file), FileUtils.checksum(file.toFile(), new CRC32C()).getValue());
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
        Integer.toUnsignedLong(Checksums.computeCrc32c(content, 0, content.length)));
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
