package org.offpay.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.offpay.storage.archive.SegmentVerifier;
import org.offpay.storage.engine.CheckpointVerifier;

/**
 * Checks the files of a {@link ShardStore} snapshot or a backup against the checksums inside them,
 * which date from when their content was in memory. It changes no file, and reports damage as a
 * {@link org.offpay.io.CorruptStorageException} that names the file.
 */
public final class SnapshotVerifier {
  /** Names RocksDB's manifest, and stands for it here. */
  private static final String DATABASE_POINTER = ShardStore.DATABASE_DIRECTORY + "/CURRENT";

  private SnapshotVerifier() {}

  /** Checks every record and block in {@code directory}, and that its files belong together. */
  public static void verifySnapshot(Path directory) throws IOException {
    verifySnapshot(directory, Set.of());
  }

  /** As {@link #verifySnapshot(Path)}, but does not read the files {@code skippedNames}. */
  public static void verifySnapshot(Path directory, Set<String> skippedNames) throws IOException {
    List<String> names;
    try (Stream<Path> paths = Files.walk(directory)) {
      names =
          paths
              .map(path -> directory.relativize(path).toString())
              .filter(name -> isVerifiedOnRead(name) && !skippedNames.contains(name))
              .toList();
    }
    for (String name : names) {
      verifyFile(directory, name);
    }
    verifyFile(directory, DATABASE_POINTER);
    verifyFile(directory, SnapshotManifest.FILE_NAME);
  }

  /**
   * Checks the file with the relative path {@code name} in the complete snapshot {@code directory}.
   */
  public static void verifyFile(Path directory, String name) throws IOException {
    verifyFile(directory, name, 0);
  }

  /** As {@link #verifyFile(Path, String)}, but the shared files need not have been fetched yet. */
  public static void verifyFile(Path directory, String name, StoreLimits limits)
      throws IOException {
    verifyFile(directory, name, limits.segmentSlotCount());
  }

  /**
   * Returns whether all replicas normally have this file, and a store opens without its content.
   */
  public static boolean isSharedFile(String name, long sizeBytes, StoreLimits limits) {
    return SegmentVerifier.isFullSegment(name, sizeBytes, limits.segmentSlotCount());
  }

  /** Returns whether this is a shared file that only reads of its own records need. */
  public static boolean isDeferrable(String name, long sizeBytes) {
    return isSharedFile(name, sizeBytes, StoreLimits.DEFAULT) && SegmentVerifier.holdsBodies(name);
  }

  private static void verifyFile(Path directory, String name, int fetchedSlotCount)
      throws IOException {
    if (SegmentVerifier.isSegment(name)) {
      SegmentVerifier.verifySegment(directory.resolve(name));
    } else if (CheckpointVerifier.isTableFile(name)) {
      CheckpointVerifier.verifyTableFile(directory.resolve(name));
    } else if (name.equals(DATABASE_POINTER)) {
      CheckpointVerifier.verifyManifest(directory.resolve(ShardStore.DATABASE_DIRECTORY));
    } else if (name.equals(SnapshotManifest.FILE_NAME)) {
      SegmentVerifier.verifyContinuity(
          directory, SnapshotManifest.readFrom(directory).archive(), fetchedSlotCount);
    }
  }

  /** Returns whether a store checks each part of the file {@code name} whenever it reads it. */
  public static boolean isVerifiedOnRead(String name) {
    return SegmentVerifier.isSegment(name) || CheckpointVerifier.isTableFile(name);
  }
}
