package org.offpay.consensus.snapshot;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The checks that the files of one download directory have passed. It outlasts an attempt, because
 * reading a large snapshot again can take longer than the interval between the source's snapshots,
 * each of which starts a new attempt. Thread-safe.
 */
final class VerifiedFiles {
  /** Each level includes the previous one. */
  enum Level {
    NONE,
    /** The file is synced, and matches the checksum in the manifest. */
    CHECKSUM,
    /** The file also matches the checksums inside it. */
    CONTENT
  }

  private final Map<SnapshotFile, Level> levels = new ConcurrentHashMap<>();

  Level getLevel(SnapshotFile file) {
    return levels.getOrDefault(file, Level.NONE);
  }

  void setLevel(SnapshotFile file, Level level) {
    levels.put(file, level);
  }

  /** Forgets the files that {@code manifest} or {@code filesDirectory} lacks. */
  void retainFiles(Manifest manifest, Path filesDirectory) {
    levels
        .keySet()
        .removeIf(
            file ->
                !file.equals(manifest.files().get(file.name()))
                    || !Files.exists(filesDirectory.resolve(file.name())));
  }
}
