package org.offpay.node.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.ledgerclient.admin.BackupListing;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.storage.ShardStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one backup that a replica holds for download: a store snapshot taken exactly at a cut, so the
 * backups of all shards for one epoch are consistent. Thread-safe. Its methods block on the disk.
 */
public final class ReplicaBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaBackup.class);

  /** A backup's hard links retain obsolete files, so it must not outlive its downloader. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private record Prepared(long epoch, CompletableFuture<Void> saved, AtomicLong logIndex) {}

  private final Path directory;
  private final Supplier<ShardStore> store;
  private final LongSupplier currentIndex;
  private final LongSupplier clockNanos;
  private volatile @Nullable Prepared prepared;
  private volatile long accessedAtNanos;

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

  /** Replaces the previous backup with one that is saved when the ledger cuts {@code epoch}. */
  public synchronized void prepareFiles(long epoch) throws IOException {
    deleteFiles();
    Path epochDirectory = Files.createDirectories(resolveEpoch(epoch));
    AtomicLong logIndex = new AtomicLong();
    CompletableFuture<Void> saved =
        store
            .get()
            .saveSnapshotAtCut(epoch, epochDirectory, () -> logIndex.set(currentIndex.getAsLong()));
    accessedAtNanos = clockNanos.getAsLong();
    prepared = new Prepared(epoch, saved, logIndex);
  }

  /** Lists the files once they are saved. */
  public CompletableFuture<BackupListing> listFiles(long epoch, Executor executor) {
    return getPrepared(epoch)
        .saved()
        .thenApplyAsync(unused -> listSavedFiles(resolveEpoch(epoch)), executor);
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
    if (isAbandoned()) {
      executor.execute(this::deleteAbandonedFiles);
    }
  }

  /** Cancels or deletes the backup. */
  public synchronized void deleteFiles() throws IOException {
    if (prepared != null) {
      // Deleting the directory under a running save would fail the store.
      store.get().cancelSnapshotAtCut();
      prepared.saved().exceptionally(error -> null).join();
      prepared = null;
    }
    FileUtils.deleteDirectory(directory.toFile());
  }

  private boolean isAbandoned() {
    return prepared != null && clockNanos.getAsLong() - accessedAtNanos >= IDLE_TIMEOUT.toNanos();
  }

  private synchronized void deleteAbandonedFiles() {
    try {
      if (isAbandoned()) {
        deleteFiles();
        LOGGER.info("Deleted the backup in {}, which was not read for {}", directory, IDLE_TIMEOUT);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the abandoned backup in {}", directory, e);
    }
  }

  private synchronized Prepared getPrepared(long epoch) {
    if (prepared == null || prepared.epoch() != epoch) {
      throw new IllegalStateException("the replica has no backup prepared for epoch " + epoch);
    }
    accessedAtNanos = clockNanos.getAsLong();
    return prepared;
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
