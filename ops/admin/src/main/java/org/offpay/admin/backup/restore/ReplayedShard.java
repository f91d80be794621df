package org.offpay.admin.backup.restore;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.BackupManifest.BackupFile;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.log.SavedLogReader;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DeferredFiles;
import org.offpay.io.FileChecksum;
import org.offpay.ledger.CausalReplay;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.storage.ShardStore;
import org.offpay.storage.SnapshotVerifier;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

/** A working copy of one shard, and its position in the saved log. One thread at a time uses it. */
final class ReplayedShard implements Closeable {
  private final int shard;
  private final ShardStore store;
  private final Ledger ledger;

  /** The segments that are still empty in the store, by name. */
  private final Map<String, BackupFile> deferredFiles = new ConcurrentHashMap<>();

  private @Nullable SavedLogReader log;
  private byte @Nullable [] nextEntry;
  private @Nullable CorruptStorageException damage;

  /** For each shard count that a replayed entry has left, the time of the first such entry. */
  private final NavigableMap<Integer, Long> timesByShardCount = new TreeMap<>();

  /** A shard that {@code base} does not have starts empty. */
  ReplayedShard(DatabaseEnvironment environment, BaseBackup base, int shard, Path directory)
      throws IOException {
    this.shard = shard;
    Path storeDirectory = directory.resolve("store");
    if (shard < base.manifest().shards().size()) {
      // A store hard-links its snapshot, and the backup may be on another file system.
      Path copy = directory.resolve("base");
      copyBase(base, copy);
      store = ShardStore.restoreSnapshot(environment, StoreLimits.DEFAULT, storeDirectory, copy);
      store.setSegmentSource((name, file, isUrgent) -> copySegment(base, name, file));
    } else {
      store = ShardStore.createEmpty(environment, StoreLimits.DEFAULT, storeDirectory);
    }
    try {
      ledger =
          Ledger.open(
              shard, base.manifest().foundingShardCount(), store.getRows(), store.getArchive());
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Returns whether a restore leaves {@code file} to the nodes, which check it as they copy it. */
  static boolean isDeferred(BackupFile file) {
    return file.crc32() != null && SnapshotVerifier.isDeferrable(file.name(), file.sizeBytes());
  }

  Ledger getLedger() {
    return ledger;
  }

  void openLog(SavedLogReader reader) throws IOException {
    log = reader;
    readNextEntry();
  }

  /** Applies entries until one is later than {@code untilMillis} or must wait, and counts them. */
  long applyEntries(CausalReplay replay, long untilMillis) throws IOException {
    long entryCount = 0;
    while (nextEntry != null
        && CausalReplay.readTimeMillis(nextEntry) <= untilMillis
        && replay.tryApplyEntry(shard, nextEntry)) {
      store.requireHealthy();
      ShardState state = ledger.getState();
      timesByShardCount.putIfAbsent(state.shardCount(), state.timeMillis());
      entryCount++;
      readNextEntry();
    }
    return entryCount;
  }

  /** Returns a time such that the shard has applied every decision with an earlier one. */
  long getRestoredToMillis() {
    return Math.max(
        ledger.getState().timeMillis(),
        nextEntry == null ? 0 : CausalReplay.readTimeMillis(nextEntry));
  }

  /** Returns the damage at which the replay has ended. */
  Optional<CorruptStorageException> findDamage() {
    return Optional.ofNullable(damage);
  }

  /** Returns when this shard learned of {@code addedShard}, or the maximum if it has not. */
  long getAnnouncementMillis(int addedShard) {
    Map.Entry<Integer, Long> announcement = timesByShardCount.higherEntry(addedShard);
    return announcement == null ? Long.MAX_VALUE : announcement.getValue();
  }

  void saveSnapshot(Path directory) throws IOException {
    Files.createDirectories(directory);
    ledger.flush(() -> store.saveSnapshot(directory)).join();
    DeferredFiles.writeTo(
        directory,
        deferredFiles.values().stream()
            .map(
                file ->
                    new DeferredFiles.Entry(file.name(), file.sizeBytes(), file.combineChecksums()))
            .toList());
  }

  private void copyBase(BaseBackup base, Path copy) throws IOException {
    for (BackupFile file : base.manifest().shards().get(shard).files()) {
      Path target = copy.resolve(file.name());
      Files.createDirectories(requireNonNull(target.getParent()));
      if (isDeferred(file)) {
        Files.createFile(target);
        deferredFiles.put(file.name(), file);
      } else {
        Files.copy(base.getShardDirectory(shard).resolve(file.name()), target);
      }
    }
  }

  /** Fills a deferred segment that an entry of the log reads. */
  private synchronized boolean copySegment(BaseBackup base, String name, Path target) {
    BackupFile file = deferredFiles.remove(name);
    if (file == null) {
      return false;
    }
    Path source = base.getShardDirectory(shard).resolve(name);
    try {
      try (OutputStream output = Files.newOutputStream(target)) {
        Files.copy(source, output);
      }
      if (FileChecksum.computeValue(target) != file.combineChecksums()) {
        throw new CorruptStorageException(source, "its checksum differs from the manifest's");
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readNextEntry() throws IOException {
    try {
      nextEntry = requireNonNull(log).readEntry();
    } catch (CorruptStorageException e) {
      nextEntry = null;
      damage = e;
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
    IOUtils.close(log);
  }
}
