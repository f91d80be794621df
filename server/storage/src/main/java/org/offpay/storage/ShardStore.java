package org.offpay.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.apache.commons.io.FileUtils;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowStore;
import org.offpay.storage.archive.DiskArchive;
import org.offpay.storage.archive.IndexSweeper;
import org.offpay.storage.archive.RecordLog;
import org.offpay.storage.archive.SegmentSource;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.DatabaseEnvironment;
import org.offpay.storage.engine.StorageException;
import org.offpay.storage.engine.StoreHealth;
import org.offpay.storage.rows.DiskRowStore;

/**
 * The rows and the archive of one replica. Its working directory is disposable: a store starts
 * empty or from a snapshot, never from what an earlier store left behind.
 */
public final class ShardStore implements AutoCloseable {
  static final String DATABASE_DIRECTORY = "database";

  private final StoreHealth health = new StoreHealth();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final CutTrigger cutTrigger = new CutTrigger();
  private final Database database;
  private final BackgroundWriter writer;
  private final RecordLog records;
  private final IndexSweeper sweeper;
  private final DiskRowStore rows;
  private final DiskArchive archive;

  private ShardStore(
      DatabaseEnvironment environment,
      StoreLimits limits,
      Path directory,
      SnapshotManifest manifest)
      throws IOException {
    records =
        new RecordLog(
            directory,
            manifest.archive(),
            limits.archiveChunkRecords(),
            limits.segmentSlotCount(),
            health,
            environment.getReadWatchdog());
    database = new Database(environment, directory.resolve(DATABASE_DIRECTORY), health);
    writer = new BackgroundWriter("store-writer", health);
    sweeper =
        new IndexSweeper(database, manifest.sweptPosition(), limits.archiveChunkRecords(), health);
    rows = new DiskRowStore(database, writer, limits.rowGenerationBytes(), cutTrigger::recordCut);
    archive = new DiskArchive(records, sweeper, database, writer, limits.indexGenerationEntries());
  }

  /** Replaces the contents of {@code directory} with an empty store. */
  public static ShardStore createEmpty(
      DatabaseEnvironment environment, StoreLimits limits, Path directory) throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
    return new ShardStore(environment, limits, directory, SnapshotManifest.EMPTY);
  }

  /** Replaces the contents of {@code directory} with a snapshot on the same file system. */
  public static ShardStore restoreSnapshot(
      DatabaseEnvironment environment, StoreLimits limits, Path directory, Path snapshotDirectory)
      throws IOException {
    SnapshotManifest manifest = SnapshotManifest.readFrom(snapshotDirectory);
    FileUtils.deleteDirectory(directory.toFile());
    Database.restoreCheckpoint(
        snapshotDirectory.resolve(DATABASE_DIRECTORY), directory.resolve(DATABASE_DIRECTORY));
    RecordLog.restoreSegments(snapshotDirectory, directory);
    return new ShardStore(environment, limits, directory, manifest);
  }

  public RowStore getRows() {
    return rows;
  }

  public Archive getArchive() {
    return archive;
  }

  /**
   * Sets whether new archive records stay in the page cache. That costs CPU, and pays only on the
   * replica that answers copies. Thread-safe.
   */
  public void setArchiveCached(boolean isCached) {
    records.setCachePolicy(isCached ? CachePolicy.CACHE : CachePolicy.BYPASS);
  }

  /**
   * Verifies the files that are in no snapshot yet, and fails the store if one is damaged.
   * Thread-safe.
   *
   * @param rateLimiter gets the size of each read, and may block or throw
   */
  public void scrubFiles(LongConsumer rateLimiter) {
    try {
      records.scrubSegments(rateLimiter);
      database.scrubTableFiles(rateLimiter);
    } catch (IOException | StorageException e) {
      // Has no effect on a store that has been closed meanwhile.
      health.recordFailure("verify the store", e);
    }
  }

  /** Without a source, a segment that is short or damaged fails the store. Thread-safe. */
  public void setSegmentSource(SegmentSource source) {
    records.setSegmentSource(source);
  }

  /** Throws {@link StorageException} if a read or a background write has failed. */
  public void requireHealthy() {
    health.requireHealthy();
  }

  /**
   * Captures all earlier writes, and saves them to the existing {@code snapshotDirectory} in the
   * background. It must not overlap a write. The caller fsyncs the files.
   *
   * @return the checksums of the files that were checksummed as they were written
   */
  public CompletableFuture<Map<Path, Long>> saveSnapshot(Path snapshotDirectory) {
    rows.startFlush();
    archive.startFlush();
    SnapshotManifest manifest =
        new SnapshotManifest(records.getState(), sweeper.getSweptPosition());
    return records
        .exportSegments(snapshotDirectory)
        .thenCombine(
            writer.submitWrite(
                "save a snapshot to " + snapshotDirectory,
                () -> {
                  database.createCheckpoint(snapshotDirectory.resolve(DATABASE_DIRECTORY));
                  manifest.writeTo(snapshotDirectory);
                }),
            (checksums, unused) -> checksums);
  }

  /**
   * Saves a snapshot when the rows are cut for {@code epoch}, or fails if they never are. {@code
   * cutListener} runs on the thread that cuts them. Thread-safe.
   */
  public CompletableFuture<Void> saveSnapshotAtCut(
      long epoch, Path snapshotDirectory, Runnable cutListener) {
    return cutTrigger.scheduleAction(
        epoch,
        () -> {
          cutListener.run();
          return saveSnapshot(snapshotDirectory).thenAccept(checksums -> {});
        });
  }

  /** Cancels {@link #saveSnapshotAtCut} unless the cut has happened. Thread-safe. */
  public void cancelSnapshotAtCut() {
    cutTrigger.cancelAction();
  }

  /** Discards unsaved writes. Concurrent readers fail with {@link StorageException}. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      cutTrigger.cancelAction();
      database.close();
      writer.close();
      sweeper.close();
      records.close();
    }
  }
}
