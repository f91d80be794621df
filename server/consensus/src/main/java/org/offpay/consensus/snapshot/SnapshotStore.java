package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;

/**
 * The snapshots of one replica, each in a directory named after its last index. A snapshot is
 * staged under another name and renamed once it is durable. An older snapshot stays only while a
 * follower downloads it. No lock is held during disk access.
 */
public final class SnapshotStore {
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("\\d{19}");

  private static final long QUICK_VERIFICATION_BYTES = 256 << 20;

  private final Path directory;
  private List<String> uncheckedNames = List.of();
  private final Executor workers;
  private final FailureHandler failureHandler;

  // Guarded by this. Being the latest snapshot counts as one reference.
  private final List<StoredSnapshot> references = new ArrayList<>();
  private volatile @Nullable StoredSnapshot latest;

  public SnapshotStore(Path directory, Executor workers, FailureHandler failureHandler) {
    this.directory = directory;
    this.workers = workers;
    this.failureHandler = failureHandler;
  }

  /**
   * Creates a store in {@code directory} whose snapshot, at index 1, is a copy of {@code source}.
   */
  public static void importSnapshot(Path directory, Members members, Path source)
      throws IOException {
    // A first snapshot replaces none, so nothing runs in the background.
    SnapshotStore store = new SnapshotStore(directory, Runnable::run, cause -> {});
    store.load();
    Path filesDirectory = store.prepareSave();
    PathUtils.copyDirectory(source, filesDirectory);
    store.finishSave(filesDirectory, new EntryId(1, 1), members, Map.of());
  }

  /** Opens the latest snapshot, verifies its newest files, and deletes older snapshots. */
  public void load() throws IOException {
    DurableFiles.createDirectories(directory);
    List<Path> snapshots =
        FileIo.listDirectory(directory).stream()
            .filter(child -> SNAPSHOT_NAME.matcher(child.getFileName().toString()).matches())
            .toList();
    if (snapshots.isEmpty()) {
      return;
    }
    StoredSnapshot snapshot = StoredSnapshot.open(snapshots.get(snapshots.size() - 1));
    uncheckedNames = snapshot.verifyNewestFiles(QUICK_VERIFICATION_BYTES);
    setLatest(snapshot);
    for (Path older : snapshots.subList(0, snapshots.size() - 1)) {
      FileUtils.deleteDirectory(older.toFile());
    }
  }

  /** Verifies the content of the files of which {@link #load} has checked only the size. */
  public void verifyRemainingFiles() throws IOException {
    for (String name : uncheckedNames) {
      requireNonNull(latest).verifyFile(name);
    }
  }

  public @Nullable StoredSnapshot getLatest() {
    return latest;
  }

  public EntryId getLastEntryId() {
    StoredSnapshot snapshot = latest;
    return snapshot == null ? EntryId.NONE : snapshot.manifest().lastEntryId();
  }

  /** Returns the latest snapshot, which is kept until {@link #releaseSnapshot}. */
  synchronized @Nullable StoredSnapshot retainLatest() {
    StoredSnapshot snapshot = latest;
    return snapshot == null ? null : retainSnapshot(snapshot.getIndex());
  }

  synchronized StoredSnapshot retainSnapshot(long index) {
    StoredSnapshot snapshot =
        references.stream()
            .filter(candidate -> candidate.getIndex() == index)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("snapshot " + index + " was deleted"));
    references.add(snapshot);
    return snapshot;
  }

  synchronized void releaseSnapshot(StoredSnapshot snapshot) {
    references.remove(snapshot);
    if (!references.contains(snapshot)) {
      workers.execute(
          () ->
              failureHandler.runOrFail(
                  () -> FileUtils.deleteDirectory(snapshot.directory().toFile())));
    }
  }

  /** Returns the empty directory into which the state machine saves its files. */
  Path prepareSave() throws IOException {
    Path staging = directory.resolve("saving");
    FileUtils.deleteDirectory(staging.toFile());
    return Files.createDirectories(staging.resolve(StoredSnapshot.FILES_NAME));
  }

  /** Returns the directory for downloaded files, with those of an interrupted download. */
  Path prepareDownload() throws IOException {
    return Files.createDirectories(
        directory.resolve("downloading").resolve(StoredSnapshot.FILES_NAME));
  }

  /**
   * Checksums and syncs the saved files that the latest snapshot lacks, and publishes them.
   *
   * @param knownChecksums the checksums of the files that need not be read
   */
  void finishSave(
      Path filesDirectory, EntryId lastEntryId, Members members, Map<Path, Long> knownChecksums)
      throws IOException {
    StoredSnapshot previous = latest;
    Map<String, SnapshotFile> files = new TreeMap<>();
    for (Path path : findPaths(filesDirectory, Files::isRegularFile)) {
      String name = filesDirectory.relativize(path).toString();
      SnapshotFile file = previous == null ? null : previous.findLinkedFile(name, path);
      if (file == null) {
        Long checksum = knownChecksums.get(path);
        file =
            checksum == null
                ? SnapshotFile.describeFile(filesDirectory, name)
                : new SnapshotFile(name, Files.size(path), checksum);
        DurableFiles.sync(path);
      } else if (file.sizeBytes() != Files.size(path)) {
        throw new CorruptStorageException(path, "it was modified after the previous snapshot");
      }
      files.put(name, file);
    }
    publishSnapshot(filesDirectory, new Manifest(lastEntryId, members, files));
  }

  /** Makes the synced files in {@code filesDirectory} the latest snapshot. */
  void publishSnapshot(Path filesDirectory, Manifest manifest) throws IOException {
    for (Path subdirectory : findPaths(filesDirectory, Files::isDirectory)) {
      DurableFiles.sync(subdirectory);
    }
    Path staging = requireNonNull(filesDirectory.getParent());
    DurableFiles.write(
        staging.resolve(StoredSnapshot.MANIFEST_NAME),
        Encoding.encodeChecksummed(manifest::writeTo));
    Path target =
        directory.resolve(String.format(Locale.ROOT, "%019d", manifest.lastEntryId().index()));
    DurableFiles.rename(staging, target);
    setLatest(new StoredSnapshot(target, manifest));
  }

  static List<Path> findPaths(Path root, Predicate<Path> condition) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(condition).toList();
    }
  }

  private synchronized void setLatest(StoredSnapshot snapshot) {
    StoredSnapshot previous = latest;
    latest = snapshot;
    references.add(snapshot);
    if (previous != null) {
      releaseSnapshot(previous);
    }
  }
}
