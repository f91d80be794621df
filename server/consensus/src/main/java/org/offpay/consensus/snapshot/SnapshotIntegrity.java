package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the files of a replica's snapshots, and records those that are damaged, and the shared
 * ones that are <em>missing</em>: short, because they have not been fetched yet. Thread-safe.
 */
public final class SnapshotIntegrity {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotIntegrity.class);
  private static final long QUICK_VERIFICATION_BYTES = 256 << 20;

  /**
   * The scrubber cannot limit the rate of the application's check, so it runs it on small files.
   * Those are the ones that releases before 0.5.0 copied, and then checksummed unverified.
   */
  private static final long MAX_SCRUBBED_CONTENT_BYTES = 8 << 20;

  private final SnapshotStore store;
  private final Set<SnapshotFile> damagedFiles = ConcurrentHashMap.newKeySet();
  private final Set<SnapshotFile> missingFiles = ConcurrentHashMap.newKeySet();

  public SnapshotIntegrity(SnapshotStore store) {
    this.store = store;
  }

  /** Finds the latest snapshot's shared files that are short, and creates the absent ones. */
  public void findMissingFiles() throws IOException {
    StoredSnapshot snapshot = store.getLatest();
    if (snapshot != null) {
      findMissingFiles(snapshot.getFilesDirectory(), snapshot.manifest());
    }
  }

  void findMissingFiles(Path filesDirectory, Manifest manifest) throws IOException {
    for (SnapshotFile file : manifest.files().values()) {
      Path path = filesDirectory.resolve(file.name());
      if (store.isShared(file) && path.toFile().length() < file.sizeBytes()) {
        if (Files.notExists(path)) {
          DurableFiles.createDirectories(requireNonNull(path.getParent()));
          Files.createFile(path);
          DurableFiles.syncParent(path);
        }
        // Only a file that was once complete has a parity.
        (store.getParities().findParity(file).isPresent() ? damagedFiles : missingFiles).add(file);
      }
    }
  }

  /** Returns the size of the latest snapshot's missing files, without disk access. */
  public long countMissingBytes() {
    return listLatest(missingFiles).mapToLong(SnapshotFile::sizeBytes).sum();
  }

  /** Returns whether the latest snapshot has no missing or damaged file, without disk access. */
  public boolean isComplete() {
    return !hasDamage() && (missingFiles.isEmpty() || listLatest(missingFiles).findAny().isEmpty());
  }

  /** Returns the latest snapshot's shared files that are missing or damaged. */
  List<SnapshotFile> listFilesToFetch() {
    return Stream.concat(listLatest(damagedFiles).filter(store::isShared), listLatest(missingFiles))
        .distinct()
        .toList();
  }

  /** Returns the size of the latest snapshot's shared files that are missing or damaged. */
  public long countBytesToFetch() {
    return listFilesToFetch().stream().mapToLong(SnapshotFile::sizeBytes).sum();
  }

  /** Returns whether damage remains that fetching a shared file does not repair. */
  public boolean hasUnsharedDamage() {
    return !listLatest(damagedFiles).allMatch(store::isShared);
  }

  boolean isMissing(SnapshotFile file) {
    return missingFiles.contains(file);
  }

  /** Notes that the disk holds {@code file}. */
  void recordIntact(SnapshotFile file) {
    missingFiles.remove(file);
    damagedFiles.remove(file);
  }

  /** Notes that no member has {@code file}, so that only another snapshot can replace it. */
  void recordUnobtainable(SnapshotFile file) {
    damagedFiles.add(file);
  }

  private Stream<SnapshotFile> listLatest(Set<SnapshotFile> candidates) {
    Map<String, SnapshotFile> files = getLatestFiles();
    return candidates.stream().filter(file -> file.equals(files.get(file.name())));
  }

  /** Returns the names of the latest snapshot's damaged files, without disk access. */
  public List<String> listDamagedFiles() {
    return listLatest(damagedFiles).map(SnapshotFile::name).sorted().toList();
  }

  public boolean hasDamage() {
    return !damagedFiles.isEmpty() && !listDamagedFiles().isEmpty();
  }

  /** For operators; empty if no file is missing. */
  public String describeMissingFiles() {
    long missingBytes = countMissingBytes();
    return missingBytes == 0
        ? ""
        : "it votes, but has yet to fetch %d bytes of its archive".formatted(missingBytes);
  }

  /** For operators; empty if there is no damage. */
  public String describeDamage() {
    List<String> names = listDamagedFiles();
    return names.isEmpty()
        ? ""
        : "snapshot file %s is damaged (%d in all); the replica needs the intact snapshot of another member"
            .formatted(names.get(0), names.size());
  }

  /**
   * Returns whether the known damage can fail a read but not change its result. A missing file has
   * no checksum that could fail, and the next snapshot would omit it.
   */
  public boolean isLoadable() {
    StoredSnapshot snapshot = store.getLatest();
    return snapshot == null
        || listDamagedFiles().stream()
            .allMatch(
                name ->
                    store.getFormat().isVerifiedOnRead(name)
                        && Files.isRegularFile(snapshot.getFilesDirectory().resolve(name)));
  }

  public List<String> listFiles() {
    return List.copyOf(getLatestFiles().keySet());
  }

  /** Verifies all but the shared files, which a read verifies without failing the replica. */
  public void verifyUnsharedFiles() {
    verifySelectedFiles(file -> !store.isShared(file));
  }

  /** Verifies the files whose damage a read would not detect. */
  public void verifyUncheckedFiles() {
    verifySelectedFiles(file -> !store.getFormat().isVerifiedOnRead(file.name()));
  }

  private void verifySelectedFiles(Predicate<SnapshotFile> condition) {
    verifyFiles(
        getLatestFiles().values().stream().filter(condition).map(SnapshotFile::name).toList());
  }

  /** A snapshot may hold months of history, so a start does not read all of it. */
  public void verifyNewestFiles() {
    StoredSnapshot snapshot = store.getLatest();
    if (snapshot != null) {
      snapshot.selectFilesToVerify(QUICK_VERIFICATION_BYTES).stream()
          .filter(name -> !isLeftToScrubber(snapshot, snapshot.getFile(name)))
          .forEach(name -> verifyLatestFile(name, byteCount -> {}, 0));
    }
  }

  /** The newest file may be a compaction's output, which grows with the history. */
  private boolean isLeftToScrubber(StoredSnapshot snapshot, SnapshotFile file) {
    return file.sizeBytes() > QUICK_VERIFICATION_BYTES
        && store.getFormat().isVerifiedOnRead(file.name())
        && snapshot.getFilesDirectory().resolve(file.name()).toFile().length() == file.sizeBytes();
  }

  /** Verifies the checksum and the content of those {@code names} that the latest snapshot has. */
  public void verifyFiles(List<String> names) {
    names.forEach(name -> verifyLatestFile(name, byteCount -> {}, Long.MAX_VALUE));
  }

  /** {@code rateLimiter} gets the size of each read, and may block or throw. */
  public void scrubFile(String name, LongConsumer rateLimiter) {
    if (!listDamagedFiles().contains(name)) {
      verifyLatestFile(name, rateLimiter, MAX_SCRUBBED_CONTENT_BYTES);
    }
  }

  /** Rewrites a damaged manifest from memory, and returns whether it did. */
  public boolean repairManifest() throws IOException {
    StoredSnapshot snapshot = store.retainLatest();
    if (snapshot == null) {
      return false;
    }
    try {
      return snapshot.writeManifest();
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }

  /** Repairs what the parity files can, and returns whether no known damage remains. */
  public boolean repairFromParity() {
    StoredSnapshot snapshot = store.retainLatest();
    if (snapshot == null) {
      return true;
    }
    try {
      for (SnapshotFile file : snapshot.manifest().files().values()) {
        if (isDamaged(file)) {
          repairFile(snapshot, file);
        }
      }
    } finally {
      store.releaseSnapshot(snapshot);
    }
    return !hasDamage();
  }

  private void repairFile(StoredSnapshot snapshot, SnapshotFile file) {
    try {
      store.getParities().repairFile(snapshot, file, store.isShared(file));
      missingFiles.remove(file);
      verifyFile(snapshot, file.name());
    } catch (IOException e) {
      logger.info("Cannot repair snapshot file {} locally: {}", file.name(), e.toString());
    }
  }

  boolean isDamaged(SnapshotFile file) {
    return damagedFiles.contains(file);
  }

  void verifyFile(StoredSnapshot snapshot, String name) {
    verifyFile(snapshot, name, byteCount -> {}, Long.MAX_VALUE);
  }

  /**
   * Also saves a missing parity, as of a downloaded file. Any read error counts as damage: a repair
   * is harmless if the error was transient.
   */
  private void verifyFile(
      StoredSnapshot snapshot, String name, LongConsumer rateLimiter, long maxContentBytes) {
    SnapshotFile file = snapshot.getFile(name);
    if (isMissing(file)) {
      return;
    }
    boolean hasParity = store.getParities().findParity(file).isPresent();
    FileParity.Builder parity = new FileParity.Builder();
    try {
      file.verifyIn(
          snapshot.getFilesDirectory(),
          chunk -> {
            if (!hasParity) {
              parity.addBytes(chunk);
            }
            rateLimiter.accept(chunk.remaining());
          });
      if (file.sizeBytes() < maxContentBytes) {
        rateLimiter.accept(file.sizeBytes());
        store.getFormat().verifySnapshotFile(snapshot.getFilesDirectory(), name);
      }
      damagedFiles.remove(file);
      if (!hasParity) {
        store.getParities().saveParity(file, parity.build());
      }
    } catch (IOException e) {
      if (damagedFiles.add(file)) {
        logger.error("Snapshot file {} is damaged: {}", name, e.toString());
      }
    }
  }

  private void verifyLatestFile(String name, LongConsumer rateLimiter, long maxContentBytes) {
    StoredSnapshot snapshot = store.retainLatest();
    if (snapshot == null) {
      return;
    }
    try {
      if (snapshot.manifest().files().containsKey(name)) {
        verifyFile(snapshot, name, rateLimiter, maxContentBytes);
      }
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }

  private Map<String, SnapshotFile> getLatestFiles() {
    StoredSnapshot snapshot = store.getLatest();
    return snapshot == null ? Map.of() : snapshot.manifest().files();
  }
}
