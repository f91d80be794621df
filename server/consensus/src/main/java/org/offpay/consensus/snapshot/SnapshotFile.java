package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.io.FileChecksum;

/**
 * One file of a snapshot.
 *
 * @param name its path relative to the snapshot's files directory
 * @param checksum its {@link FileChecksum}
 */
public record SnapshotFile(String name, long sizeBytes, long checksum) {

  public SnapshotFile {
    Path path = Path.of(name).normalize();
    if (path.isAbsolute() || path.startsWith("..")) {
      throw new IllegalArgumentException("name must stay inside the snapshot: " + name);
    }
  }

  /** Reads the whole file. */
  static SnapshotFile describeFile(Path filesDirectory, String name) throws IOException {
    Path file = filesDirectory.resolve(name);
    return new SnapshotFile(name, Files.size(file), FileChecksum.computeValue(file));
  }

  boolean isIntactIn(Path filesDirectory) throws IOException {
    return Files.isRegularFile(filesDirectory.resolve(name))
        && equals(describeFile(filesDirectory, name));
  }
}
