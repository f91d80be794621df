package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.SnapshotFormat;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;
import org.offpay.io.DeferredFiles;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileChecksum;
import org.offpay.io.FileIo;
import org.offpay.io.FileScanner.ChunkVisitor;

/**
 * The snapshots of one replica, each in a directory named after its last index. A snapshot is
 * staged under another name and renamed once it is durable. An older snapshot stays only while a
 * follower downloads it. No lock is held during disk access.
 */
public final class SnapshotStore {
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("\\d{19}");

  private static final String SAVING = "saving";
  private static final String REPLACEMENT = "replacement";
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Lease(StoredSnapshot snapshot, long endNanos) {}

  private final Path directory;
  private final SnapshotFormat format;
  private final ParityStore parities;
  private final Executor workers;
  private final FailureHandler failureHandler;
  private final Map<Integer, Long> lastReadNanosByNodeId = new ConcurrentHashMap<>();

  // Guarded by this. Being the latest snapshot counts as one reference.
  private final List<StoredSnapshot> references = new ArrayList<>();
  private final Map<Long, Lease> leasesByIndex = new HashMap<>();
  private volatile @Nullable StoredSnapshot latest;
  private volatile String downloadState = "";

  /** The parity files are in a sibling of {@code directory}. */
  public SnapshotStore(
      Path directory, SnapshotFormat format, Executor workers, FailureHandler failureHandler) {
    this.format = format;
    this.directory = directory;
    this.parities = new ParityStore(directory.resolveSibling(directory.getFileName() + "-parity"));
    this.workers = workers;
    this.failureHandler = failureHandler;
  }

  /**
   * Creates a store in {@code directory} whose snapshot, at index 1, is a copy of {@code source}.
   * The {@link DeferredFiles} in it stay empty.
   */
  public static void importSnapshot(Path directory, Members members, Path source)
      throws IOException {
    // A first snapshot replaces none, so nothing runs in the background.
    SnapshotStore store =
        new SnapshotStore(directory, new SnapshotFormat() {}, Runnable::run, cause -> {});
    store.load();
    Path filesDirectory = store.prepareSave();
    PathUtils.copyDirectory(source, filesDirectory);
    Files.deleteIfExists(filesDirectory.resolve(DeferredFiles.FILE_NAME));
    Map<String, SnapshotFile> deferredFiles = new TreeMap<>();
    for (DeferredFiles.Entry entry : DeferredFiles.readFrom(source)) {
      deferredFiles.put(
          entry.name(), new SnapshotFile(entry.name(), entry.sizeBytes(), entry.checksum()));
    }
    Map<Path, Long> checksums = new HashMap<>();
    for (Path file : findPaths(source, Files::isRegularFile)) {
      checksums.put(
          filesDirectory.resolve(source.relativize(file)), FileChecksum.computeValue(file));
    }
    store.finishSave(filesDirectory, new EntryId(1, 1), members, checksums, deferredFiles);
  }

  /** Opens the latest snapshot and deletes older ones, and the files of a failed save. */
  public void load() throws IOException {
    DurableFiles.createDirectories(directory);
    FileUtils.deleteDirectory(directory.resolve(SAVING).toFile());
    finishReplacement();
    List<Path> snapshots =
        FileIo.listDirectory(directory).stream()
            .filter(child -> SNAPSHOT_NAME.matcher(child.getFileName().toString()).matches())
            .toList();
    if (snapshots.isEmpty()) {
      return;
    }
    setLatest(StoredSnapshot.open(snapshots.get(snapshots.size() - 1)));
    for (Path older : snapshots.subList(0, snapshots.size() - 1)) {
      FileUtils.deleteDirectory(older.toFile());
    }
  }

  /** Returns a download's progress, or why the latest could not start; otherwise empty. */
  public String getDownloadState() {
    return downloadState;
  }

  void setDownloadState(String state) {
    downloadState = state;
  }

  ParityStore getParities() {
    return parities;
  }

  boolean isShared(SnapshotFile file) {
    return format.isSharedFile(file.name(), file.sizeBytes());
  }

  SnapshotFormat getFormat() {
    return format;
  }

  public @Nullable StoredSnapshot getLatest() {
    return latest;
  }

  public EntryId getLastEntryId() {
    StoredSnapshot snapshot = latest;
    return snapshot == null ? EntryId.NONE : snapshot.manifest().lastEntryId();
  }

  /** See {@code RaftGroup.findChecksums}. */
  public Map<String, Long> findChecksums(Path linkDirectory) {
    Map<String, Long> checksums = new HashMap<>();
    StoredSnapshot snapshot = retainLatest();
    if (snapshot == null) {
      return checksums;
    }
    try {
      for (SnapshotFile file : snapshot.manifest().files().values()) {
        Path link = linkDirectory.resolve(file.name());
        if (Files.exists(link) && snapshot.findLinkedFile(file.name(), link) != null) {
          checksums.put(file.name(), file.checksum());
        }
      }
      return checksums;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      releaseSnapshot(snapshot);
    }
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

  /** Keeps a snapshot that another member is downloading, which the library may not know of. */
  synchronized void renewLease(StoredSnapshot retainedSnapshot) {
    Lease lease = new Lease(retainedSnapshot, System.nanoTime() + LEASE_NANOS);
    if (leasesByIndex.put(retainedSnapshot.getIndex(), lease) == null) {
      references.add(retainedSnapshot);
    }
  }

  /** Notes that {@code nodeId} is reading a snapshot now. */
  public void recordRead(int nodeId) {
    lastReadNanosByNodeId.put(nodeId, System.nanoTime());
  }

  public boolean hasReadSince(int nodeId, long sinceNanos) {
    Long lastReadNanos = lastReadNanosByNodeId.get(nodeId);
    return lastReadNanos != null && lastReadNanos - sinceNanos > 0;
  }

  public synchronized void releaseExpiredLeases() {
    for (Lease lease : List.copyOf(leasesByIndex.values())) {
      if (System.nanoTime() - lease.endNanos() >= 0) {
        leasesByIndex.remove(lease.snapshot().getIndex());
        releaseSnapshot(lease.snapshot());
      }
    }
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
    Path staging = directory.resolve(SAVING);
    FileUtils.deleteDirectory(staging.toFile());
    return Files.createDirectories(staging.resolve(StoredSnapshot.FILES_NAME));
  }

  /** Returns the directory for downloaded files, with those of an interrupted download. */
  Path prepareDownload() throws IOException {
    return Files.createDirectories(
        directory.resolve("downloading").resolve(StoredSnapshot.FILES_NAME));
  }

  /** Returns the directory in which a replacement for a damaged snapshot is downloaded. */
  Path getRepairDirectory() {
    return directory.resolve("repairing");
  }

  /** Makes the next {@link #load} open the complete snapshot in {@link #getRepairDirectory}. */
  void commitReplacement() throws IOException {
    DurableFiles.rename(getRepairDirectory(), directory.resolve(REPLACEMENT));
  }

  /** The damaged snapshot may have the same index, so one rename cannot replace it. */
  private void finishReplacement() throws IOException {
    Path replacement = directory.resolve(REPLACEMENT);
    if (Files.exists(replacement)) {
      Path target = resolveSnapshot(StoredSnapshot.open(replacement).getIndex());
      FileUtils.deleteDirectory(target.toFile());
      DurableFiles.rename(replacement, target);
    }
  }

  private Path resolveSnapshot(long index) {
    return directory.resolve(String.format(Locale.ROOT, "%019d", index));
  }

  /**
   * Verifies and syncs the saved files that the latest snapshot lacks, and publishes them.
   *
   * @param knownChecksums the checksums that were computed as the files were written
   */
  void finishSave(
      Path filesDirectory, EntryId lastEntryId, Members members, Map<Path, Long> knownChecksums)
      throws IOException {
    finishSave(filesDirectory, lastEntryId, members, knownChecksums, Map.of());
  }

  private void finishSave(
      Path filesDirectory,
      EntryId lastEntryId,
      Members members,
      Map<Path, Long> knownChecksums,
      Map<String, SnapshotFile> deferredFiles)
      throws IOException {
    StoredSnapshot previous = latest;
    Map<String, SnapshotFile> files = new TreeMap<>();
    for (Path path : findPaths(filesDirectory, Files::isRegularFile)) {
      String name = filesDirectory.relativize(path).toString();
      SnapshotFile file =
          previous == null ? deferredFiles.get(name) : findUnchangedFile(previous, name, path);
      if (file == null) {
        FileParity.Builder parity = new FileParity.Builder();
        file = verifyNewFile(filesDirectory, name, knownChecksums.get(path), parity::addBytes);
        DurableFiles.sync(path);
        parities.saveParity(file, parity.build());
      }
      files.put(name, file);
    }
    Manifest manifest = new Manifest(lastEntryId, members, files);
    publishSnapshot(filesDirectory, manifest);
    parities.deleteObsoleteFiles(manifest);
    downloadState = "";
  }

  /** A shared file keeps its entry even while it is short, because that entry gets it fetched. */
  private @Nullable SnapshotFile findUnchangedFile(StoredSnapshot previous, String name, Path path)
      throws IOException {
    SnapshotFile file = previous.manifest().files().get(name);
    return file != null && isShared(file) ? file : previous.findLinkedFile(name, path);
  }

  private SnapshotFile verifyNewFile(
      Path filesDirectory, String name, @Nullable Long knownChecksum, ChunkVisitor visitor)
      throws IOException {
    if (knownChecksum != null) {
      SnapshotFile file =
          new SnapshotFile(name, Files.size(filesDirectory.resolve(name)), knownChecksum);
      file.verifyIn(filesDirectory, visitor);
      return file;
    }
    // In this order, so that damage between the two reads cannot get a valid checksum.
    SnapshotFile file = SnapshotFile.describeFile(filesDirectory, name, visitor);
    format.verifySnapshotFile(filesDirectory, name);
    return file;
  }

  /**
   * Makes the synced files in {@code filesDirectory} a complete snapshot in its parent directory.
   */
  static StoredSnapshot completeSnapshot(Path filesDirectory, Manifest manifest)
      throws IOException {
    for (Path subdirectory : findPaths(filesDirectory, Files::isDirectory)) {
      DurableFiles.sync(subdirectory);
    }
    StoredSnapshot snapshot =
        new StoredSnapshot(requireNonNull(filesDirectory.getParent()), manifest);
    snapshot.writeManifest();
    return snapshot;
  }

  /** Makes the synced files in {@code filesDirectory} the latest snapshot. */
  void publishSnapshot(Path filesDirectory, Manifest manifest) throws IOException {
    Path target = resolveSnapshot(manifest.lastEntryId().index());
    DurableFiles.rename(completeSnapshot(filesDirectory, manifest).directory(), target);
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
