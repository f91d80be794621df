package org.offpay.admin.backup;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.backup.log.SavedLogWriter;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.offpay.ledger.api.Limits;

/**
 * The layout of a backup. That of {@code backup create} is one {@link BaseBackup}. That of {@code
 * backup follow} has {@code base-TIME/} directories, {@code log/shard-N/}, {@code packet-copies/}
 * and {@code progress}.
 */
public record BackupDirectory(Path path) {
  private static final String BASE_PREFIX = "base-";
  private static final String READER_LOCK_FILE = "readers.lock";
  private static final DateTimeFormatter BASE_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSX", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * What a follower has saved.
   *
   * @param savedUntilMillis a restore keeps every receipt from before this time; 0 without a base
   * @param lastIndexes by shard, the last log entry that is durable
   */
  public record Progress(String clusterId, long savedUntilMillis, List<Long> lastIndexes) {
    public long getLastIndex(int shard) {
      return shard < lastIndexes.size() ? lastIndexes.get(shard) : 0;
    }
  }

  /** Returns nothing unless a follower has written the directory. */
  public Optional<Progress> findProgress() throws IOException {
    return Files.exists(getProgressFile())
        ? Optional.of(ChecksummedRecords.readRecord(getProgressFile(), Progress.class))
        : Optional.empty();
  }

  /** As {@link #findProgress}, but also returns nothing for a damaged file. */
  public Optional<Progress> findIntactProgress() throws IOException {
    try {
      return findProgress();
    } catch (CorruptStorageException e) {
      return Optional.empty();
    }
  }

  public void writeProgress(Progress progress) throws IOException {
    ChecksummedRecords.writeRecord(getProgressFile(), progress);
  }

  /** Returns the complete bases, oldest first. */
  public List<BaseBackup> listBases() throws IOException {
    if (Files.exists(path.resolve(BackupManifest.FILE_NAME))) {
      return List.of(BaseBackup.read(path, false));
    }
    List<BaseBackup> bases = new ArrayList<>();
    for (Path child : FileIo.listDirectory(path)) {
      if (String.valueOf(child.getFileName()).startsWith(BASE_PREFIX)) {
        bases.add(BaseBackup.read(child, true));
      }
    }
    // Not by epoch, which a shard can reset.
    bases.sort(Comparator.comparingLong(base -> requireNonNull(base.position()).getNextIndex(0)));
    return bases;
  }

  public Optional<BaseBackup> findLatestBase() throws IOException {
    return listBases().stream().reduce((older, newer) -> newer);
  }

  public Path getLogDirectory(int shard) {
    return path.resolve("log").resolve("shard-" + shard);
  }

  public Path getPacketCopyDirectory() {
    return path.resolve(FileNames.PACKET_COPY_DIRECTORY);
  }

  /** Returns the number of shards that have a saved log. */
  public int countLogs() {
    return (int)
        IntStream.range(0, Limits.MAX_SHARD_COUNT)
            .takeWhile(shard -> Files.exists(getLogDirectory(shard)))
            .count();
  }

  /**
   * Downloads what the latest base lacks into a new one, which appears only once it is complete.
   */
  public BaseBackup addBase(ClusterAdmin admin) throws IOException {
    Path staging = clearStagingDirectory();
    try {
      BackupManifest manifest =
          BackupWriter.writeBase(admin, staging, findLatestBase().orElse(null));
      Path base =
          path.resolve(
              BASE_PREFIX + BASE_TIME.format(Instant.ofEpochMilli(manifest.startedAtMillis())));
      DurableFiles.rename(staging, base);
      return BaseBackup.read(base, true);
    } finally {
      clearStagingDirectory();
    }
  }

  /** Keeps a follower in another process from deleting anything until the result is closed. */
  public Closeable lockForReading() throws IOException {
    if (!Files.exists(path.resolve(READER_LOCK_FILE))) {
      return () -> {};
    }
    FileChannel channel = FileChannel.open(path.resolve(READER_LOCK_FILE));
    try {
      channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
    } catch (IOException e) {
      // No follower can run on a file system without locks.
      channel.close();
    }
    return channel;
  }

  /** Prepares the directory for a follower, which has locked it. */
  public void prepareForFollower() throws IOException {
    clearStagingDirectory();
    FileIo.openOrCreate(path.resolve(READER_LOCK_FILE)).close();
  }

  /**
   * Keeps the latest {@code baseCount} bases, and the entries after the oldest of them.
   *
   * @return false if a reader prevents the deletion
   */
  public boolean tryDeleteOldBases(int baseCount) throws IOException {
    try (FileChannel channel = FileIo.openOrCreate(path.resolve(READER_LOCK_FILE))) {
      if (channel.tryLock() == null) {
        return false;
      }
      deleteOldBases(baseCount);
      return true;
    }
  }

  private void deleteOldBases(int baseCount) throws IOException {
    List<BaseBackup> bases = listBases();
    int obsoleteCount = Math.max(0, bases.size() - baseCount);
    for (BaseBackup base : bases.subList(0, obsoleteCount)) {
      DurableFiles.rename(base.directory(), clearStagingDirectory());
    }
    clearStagingDirectory();
    BaseBackup.LogPosition oldest = requireNonNull(bases.get(obsoleteCount).position());
    for (int shard = countLogs() - 1; shard >= 0; shard--) {
      SavedLogWriter.deleteBefore(getLogDirectory(shard), oldest.getNextIndex(shard));
    }
  }

  /** Deletes what an interrupted download or deletion has left, and returns its path. */
  private Path clearStagingDirectory() throws IOException {
    Path staging = path.resolve("incomplete");
    FileUtils.deleteDirectory(staging.toFile());
    return staging;
  }

  private Path getProgressFile() {
    return path.resolve("progress");
  }
}
