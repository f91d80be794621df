package org.offpay.node.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.offpay.consensus.RaftGroup;
import org.offpay.ledgerclient.admin.BackupChecksums;
import org.offpay.ledgerclient.admin.BackupListing;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.storage.ShardStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups that a replica holds for download. Each is a store snapshot taken exactly at a cut,
 * so the backups of all shards for one epoch are consistent. Thread-safe. Its methods block on the
 * disk.
 */
public final class ReplicaBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaBackup.class);

  /** A backup's hard links retain obsolete files, so it must not outlive its downloader. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** A further backup replaces the one that was read least recently. */
  private static final int MAX_BACKUP_COUNT = 4;

  /** Downloaders that choose the same epoch share a backup, and {@code userCount} counts them. */
  private record Prepared(
      long epoch,
      CompletableFuture<Void> saved,
      AtomicLong logIndex,
      AtomicLong accessedAtNanos,
      AtomicInteger userCount) {}

  private final Path directory;
  private final Supplier<ShardStore> store;
  private final LongSupplier currentIndex;
  private final LongSupplier clockNanos;
  private final Map<Long, Prepared> backupsByEpoch = new ConcurrentHashMap<>();

  /** The store awaits only the cut that was prepared last. */
  private long awaitedEpoch;

  ReplicaBackup(
      Path directory,
      Supplier<ShardStore> store,
      LongSupplier currentIndex,
      LongSupplier clockNanos) {
    this.directory = directory.toAbsolutePath().normalize();
    this.store = store;
    this.currentIndex = currentIndex;
    this.clockNanos = clockNanos;
  }

  /** Adds a backup that is saved when the ledger cuts {@code epoch}. */
  public synchronized void prepareFiles(long epoch) throws IOException {
    Prepared existing = backupsByEpoch.get(epoch);
    if (existing != null && !existing.saved().isCompletedExceptionally()) {
      getPrepared(epoch).userCount().incrementAndGet();
      return;
    }
    if (existing != null) {
      deleteBackup(existing);
    } else if (backupsByEpoch.size() == MAX_BACKUP_COUNT) {
      deleteBackup(
          Collections.max(backupsByEpoch.values(), Comparator.comparingLong(this::getIdleNanos)));
    }
    if (backupsByEpoch.isEmpty()) {
      // An earlier process may have left files.
      deleteFiles();
    }
    Path epochDirectory = Files.createDirectories(resolveEpoch(epoch));
    AtomicLong logIndex = new AtomicLong();
    CompletableFuture<Void> saved =
        store
            .get()
            .saveSnapshotAtCut(epoch, epochDirectory, () -> logIndex.set(currentIndex.getAsLong()));
    awaitedEpoch = epoch;
    backupsByEpoch.put(
        epoch,
        new Prepared(
            epoch, saved, logIndex, new AtomicLong(clockNanos.getAsLong()), new AtomicInteger(1)));
  }

  /** Lists the files once they are saved. */
  public CompletableFuture<BackupListing> listFiles(long epoch, Executor executor) {
    return getPrepared(epoch)
        .saved()
        .thenApplyAsync(unused -> listSavedFiles(resolveEpoch(epoch)), executor);
  }

  /** Returns the checksums of the saved files that are also in the snapshot of {@code group}. */
  public CompletableFuture<BackupChecksums> listChecksums(
      long epoch, RaftGroup<?> group, Executor executor) {
    return getPrepared(epoch)
        .saved()
        .thenApplyAsync(
            unused -> new BackupChecksums(group.findChecksums(resolveEpoch(epoch))), executor);
  }

  /** Reads up to {@link NodeAdminClient#MAX_CHUNK_BYTES} of a listed file. */
  public byte[] readChunk(long epoch, String name, long offset) throws IOException {
    Path epochDirectory = resolveEpoch(getPrepared(epoch).epoch());
    Path file = epochDirectory.resolve(name).normalize();
    if (!file.startsWith(epochDirectory) || !Files.isRegularFile(file) || offset < 0) {
      throw new IllegalArgumentException(
          "the backup has no file " + name + " with offset " + offset);
    }
    try (InputStream content = Files.newInputStream(file)) {
      content.skipNBytes(offset);
      return content.readNBytes(NodeAdminClient.MAX_CHUNK_BYTES);
    }
  }

  /** Returns the index of the entry before which the ledger cut {@code epoch}, or 0 until then. */
  public long getLogIndex(long epoch) {
    return getPrepared(epoch).logIndex().get();
  }

  /** Deletes a backup on {@code executor} after {@link #IDLE_TIMEOUT}. Does not block. */
  void deleteIfAbandoned(Executor executor) {
    if (backupsByEpoch.values().stream().anyMatch(this::isAbandoned)) {
      executor.execute(this::deleteAbandonedFiles);
    }
  }

  /** Undoes one {@link #prepareFiles}, and deletes the backup if it has no other downloader. */
  public synchronized void releaseFiles(long epoch) throws IOException {
    Prepared backup = backupsByEpoch.get(epoch);
    if (backup != null && backup.userCount().decrementAndGet() == 0) {
      deleteBackup(backup);
    }
  }

  /** Cancels or deletes every backup. */
  public synchronized void deleteFiles() throws IOException {
    for (Prepared backup : backupsByEpoch.values()) {
      deleteBackup(backup);
    }
    FileUtils.deleteDirectory(directory.toFile());
  }

  private void deleteBackup(Prepared backup) throws IOException {
    // Deleting the directory under a running save would fail the store.
    if (backup.epoch() == awaitedEpoch) {
      store.get().cancelSnapshotAtCut();
    }
    backup.saved().exceptionally(error -> null).join();
    backupsByEpoch.remove(backup.epoch());
    FileUtils.deleteDirectory(
        (backupsByEpoch.isEmpty() ? directory : resolveEpoch(backup.epoch())).toFile());
  }

  private long getIdleNanos(Prepared backup) {
    return clockNanos.getAsLong() - backup.accessedAtNanos().get();
  }

  private boolean isAbandoned(Prepared backup) {
    return getIdleNanos(backup) >= IDLE_TIMEOUT.toNanos();
  }

  private synchronized void deleteAbandonedFiles() {
    try {
      for (Prepared backup : backupsByEpoch.values()) {
        if (isAbandoned(backup)) {
          deleteBackup(backup);
          LOGGER.info(
              "Deleted the backup in {}, which was not read for {}",
              resolveEpoch(backup.epoch()),
              IDLE_TIMEOUT);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the abandoned backup in {}", directory, e);
    }
  }

  private synchronized Prepared getPrepared(long epoch) {
    Prepared backup = backupsByEpoch.get(epoch);
    if (backup == null) {
      throw new IllegalStateException("the replica has no backup prepared for epoch " + epoch);
    }
    backup.accessedAtNanos().set(clockNanos.getAsLong());
    return backup;
  }

  private Path resolveEpoch(long epoch) {
    return directory.resolve(Long.toString(epoch));
  }

  private static BackupListing listSavedFiles(Path epochDirectory) {
    try (Stream<Path> files = Files.walk(epochDirectory)) {
      return new BackupListing(
          files
              .filter(Files::isRegularFile)
              .sorted()
              .map(
                  file ->
                      new BackupListing.Entry(
                          epochDirectory.relativize(file).toString(), file.toFile().length()))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
