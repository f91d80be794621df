package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the files of a replica's snapshots, and records the damaged ones. Thread-safe. */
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

  public SnapshotIntegrity(SnapshotStore store) {
    this.store = store;
  }

  /** Returns the names of the latest snapshot's damaged files, without disk access. */
  public List<String> listDamagedFiles() {
    Map<String, SnapshotFile> files = getLatestFiles();
    return damagedFiles.stream()
        .filter(file -> file.equals(files.get(file.name())))
        .map(SnapshotFile::name)
        .sorted()
        .toList();
  }

  public boolean hasDamage() {
    return !damagedFiles.isEmpty() && !listDamagedFiles().isEmpty();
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

  /** A snapshot may hold months of history, so a plain restart does not read all of it. */
  public void verifyNewestFiles() {
    StoredSnapshot snapshot = store.getLatest();
    if (snapshot != null) {
      snapshot
          .selectFilesToVerify(QUICK_VERIFICATION_BYTES)
          .forEach(name -> verifyLatestFile(name, byteCount -> {}, 0));
    }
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
      store.getParities().repairFile(snapshot, file);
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
