package org.offpay.storage.engine;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowReader.RowVisitor;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileWriter;

/**
 * A RocksDB database that is written only by ingesting sorted files, so it has no memtable and no
 * write-ahead log. Thread-safe: a call during or after {@link #close} throws instead of touching
 * freed native memory.
 */
public final class Database implements AutoCloseable {
  /** RocksDB verifies a file at full speed, so a larger one is left to the next snapshot. */
  private static final long MAX_SCRUBBED_FILE_BYTES = 64 << 20;

  @FunctionalInterface
  private interface NativeCall<T> {
    T call() throws RocksDBException, IOException;
  }

  @FunctionalInterface
  private interface NativeAction {
    void run() throws RocksDBException, IOException;
  }

  private final DatabaseEnvironment environment;
  private final Path directory;
  private final StoreHealth health;
  private final RocksDB database;
  private final Map<ColumnFamily, ColumnFamilyHandle> handles = new EnumMap<>(ColumnFamily.class);
  private final ReadOptions latestReadOptions = new ReadOptions();
  private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
  private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  /** Opens the database in {@code directory}, or creates one if it is empty. */
  public Database(DatabaseEnvironment environment, Path directory, StoreHealth health)
      throws IOException {
    this.environment = environment;
    this.directory = directory;
    this.health = health;
    List<ColumnFamilyDescriptor> descriptors =
        ColumnFamily.listDescriptors(environment::getTableOptions);
    List<ColumnFamilyHandle> openedHandles = new ArrayList<>();
    try {
      database =
          RocksDB.open(
              environment.getDatabaseOptions(), directory.toString(), descriptors, openedHandles);
    } catch (RocksDBException e) {
      throw new IOException("cannot open the database in " + directory + ": " + e.getMessage(), e);
    }
    for (ColumnFamily table : ColumnFamily.values()) {
      handles.put(table, openedHandles.remove(0));
    }
    // This allocates the flag that close sets, before any compaction copies the options.
    compactionOptions.setCanceled(false);
  }

  /** Fills the new {@code directory} from a checkpoint, which stays unchanged. */
  public static void restoreCheckpoint(Path checkpointDirectory, Path directory)
      throws IOException {
    Files.createDirectories(directory);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(checkpointDirectory)) {
      for (Path file : files) {
        Path target = directory.resolve(file.getFileName());
        if (CheckpointVerifier.isTableFile(file.toString())) {
          Files.createLink(target, file);
        } else {
          Files.copy(file, target);
        }
      }
    }
  }

  /** Returns a reader of the latest rows of {@code table}. */
  public RowReader createReader(ColumnFamily table) {
    return new TableReader(table, latestReadOptions, null);
  }

  /** Pins the current rows of {@code table} until the result is closed. */
  public PinnedRows pinRows(ColumnFamily table) {
    return callNative("pin rows", () -> new PinnedRows(table, database.getSnapshot()));
  }

  /** Atomically adds the rows that {@code rowSource} writes. */
  public void ingestRows(ColumnFamily table, Consumer<SortedFileWriter> rowSource) {
    Path file = directory.resolve("ingest-" + Thread.currentThread().getName() + ".tmp");
    runNative(
        "write rows",
        () -> {
          try (EnvOptions fileOptions = new EnvOptions();
              Options options =
                  new Options(
                      environment.getDatabaseOptions(), environment.getTableOptions(table));
              SstFileWriter nativeWriter = new SstFileWriter(fileOptions, options);
              IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
            SortedFileWriter writer = new SortedFileWriter(nativeWriter, file);
            rowSource.accept(writer);
            if (writer.finishFile()) {
              ingestOptions.setMoveFiles(true).setWriteGlobalSeqno(false);
              // Without a snapshot, a file that overlaps no row gets sequence number 0, and
              // compaction does not protect the rows of a later snapshot with that number.
              Snapshot snapshot = database.getSnapshot();
              try {
                database.ingestExternalFile(
                    handles.get(table), List.of(file.toString()), ingestOptions);
              } finally {
                database.releaseSnapshot(snapshot);
              }
              // A leftover link would let the next writer truncate a live table file.
              Files.deleteIfExists(file);
            }
          }
        });
  }

  /** Rewrites {@code table} as one sorted run, without its deleted rows. */
  public void compactTable(ColumnFamily table) {
    runNative(
        "compact rows",
        () -> database.compactRange(handles.get(table), null, null, compactionOptions));
  }

  /** Creates {@code checkpointDirectory} with hard links to the table files. */
  public void createCheckpoint(Path checkpointDirectory) {
    runNative(
        "create a checkpoint",
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
          }
          // Nothing reads the options, and they have no checksum by which to verify them.
          try (DirectoryStream<Path> files =
              Files.newDirectoryStream(checkpointDirectory, "OPTIONS-*")) {
            for (Path file : files) {
              Files.delete(file);
            }
          }
        });
  }

  /** Verifies the table files that are in no snapshot yet. */
  public void scrubTableFiles(LongConsumer rateLimiter) throws IOException {
    for (SstFileMetaData table : callNative("list table files", database::getLiveFilesMetaData)) {
      Path file = directory.resolve(Path.of(table.fileName()).getFileName());
      if (table.size() <= MAX_SCRUBBED_FILE_BYTES) {
        UnsharedFiles.verifyFile(
            file,
            () -> {
              CheckpointVerifier.verifyTableFile(file);
              rateLimiter.accept(table.size());
            });
      }
    }
  }

  private void runNative(String operation, NativeAction action) {
    callNative(
        operation,
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T callNative(String operation, NativeCall<T> call) {
    closeLock.readLock().lock();
    try {
      health.requireHealthy();
      return call.call();
    } catch (RocksDBException | IOException e) {
      throw health.recordFailure(operation + " in " + directory, e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  @Override
  public void close() {
    health.markClosed();
    compactionOptions.setCanceled(true);
    closeLock.writeLock().lock();
    try {
      snapshots.forEach(database::releaseSnapshot);
      handles.values().forEach(ColumnFamilyHandle::close);
      database.close();
      latestReadOptions.close();
      compactionOptions.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /** The rows of a table as they were at {@link #pinRows}. */
  public final class PinnedRows extends TableReader implements AutoCloseable {
    private PinnedRows(ColumnFamily table, Snapshot snapshot) {
      super(table, new ReadOptions().setSnapshot(snapshot), snapshot);
      snapshots.add(snapshot);
    }

    @Override
    public void close() {
      readOptions.close();
      runNative(
          "unpin rows",
          () -> {
            if (snapshots.remove(snapshot)) {
              database.releaseSnapshot(snapshot);
            }
          });
    }
  }

  private class TableReader implements RowReader {
    final ReadOptions readOptions;
    final @Nullable Snapshot snapshot;
    private final ColumnFamilyHandle handle;
    private final ReadWatchdog watchdog = environment.getReadWatchdog();

    TableReader(ColumnFamily table, ReadOptions readOptions, @Nullable Snapshot snapshot) {
      this.handle = requireNonNull(handles.get(table));
      this.readOptions = readOptions;
      this.snapshot = snapshot;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      watchdog.startRead();
      try {
        return callNative(
                "read a row", () -> Optional.ofNullable(database.get(handle, readOptions, key)))
            .orElse(null);
      } finally {
        watchdog.finishRead();
      }
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
      runNative(
          "scan rows",
          () -> {
            // A start or a sweep reads a whole table once, which must not fill the block cache.
            try (Slice upperBound = new Slice(toKey);
                ReadOptions options =
                    new ReadOptions()
                        .setSnapshot(snapshot)
                        .setFillCache(snapshot == null && fromKey.length > 1)
                        .setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(handle, options)) {
              watchdog.startRead();
              iterator.seek(fromKey);
              watchdog.finishRead();
              while (iterator.isValid() && visitor.visit(iterator.key(), iterator.value())) {
                health.requireHealthy();
                watchdog.startRead();
                iterator.next();
                watchdog.finishRead();
              }
              iterator.status();
            } finally {
              watchdog.finishRead();
            }
          });
    }
  }
}
