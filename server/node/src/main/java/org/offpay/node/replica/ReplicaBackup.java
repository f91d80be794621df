package org.offpay.node.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.ledgerclient.admin.BackupListing;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.storage.ShardStore;

/**
 * The one backup that a replica holds for download: a store snapshot taken exactly at a cut, so the
 * backups of all shards for one epoch are consistent. Thread-safe. Its methods block on the disk.
 */
public final class ReplicaBackup {
  private record Prepared(long epoch, CompletableFuture<Void> saved) {}

  private final Path directory;
  private final Supplier<ShardStore> store;
  private @Nullable Prepared prepared;

  ReplicaBackup(Path directory, Supplier<ShardStore> store) {
    this.directory = directory.toAbsolutePath().normalize();
    this.store = store;
  }

  /** Replaces the previous backup with one that is saved when the ledger cuts {@code epoch}. */
  public synchronized void prepareFiles(long epoch) throws IOException {
    deleteFiles();
    Path epochDirectory = Files.createDirectories(resolveEpoch(epoch));
    prepared = new Prepared(epoch, store.get().saveSnapshotAtCut(epoch, epochDirectory));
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

  private synchronized Prepared getPrepared(long epoch) {
    if (prepared == null || prepared.epoch() != epoch) {
      throw new IllegalStateException("the replica has no backup prepared for epoch " + epoch);
    }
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
