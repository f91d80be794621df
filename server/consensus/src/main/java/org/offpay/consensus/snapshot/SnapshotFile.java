package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileChecksum;
import org.offpay.io.FileScanner;
import org.offpay.io.FileScanner.ChunkVisitor;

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

  /** Reads the whole file, and passes its bytes to {@code visitor}. */
  static SnapshotFile describeFile(Path filesDirectory, String name, ChunkVisitor visitor)
      throws IOException {
    Path file = filesDirectory.resolve(name);
    return new SnapshotFile(name, Files.size(file), FileChecksum.computeValue(file, visitor));
  }

  /** Throws unless the disk holds this file. {@code visitor} gets the bytes of each read. */
  void verifyIn(Path filesDirectory, ChunkVisitor visitor) throws IOException {
    Path file = filesDirectory.resolve(name);
    FileChecksum actual = new FileChecksum();
    if (!Files.isRegularFile(file) || Files.size(file) != sizeBytes) {
      throw new CorruptStorageException(file, "it is missing, or its size is not " + sizeBytes);
    }
    FileScanner.scanFile(
        file,
        chunk -> {
          actual.addBytes(chunk);
          visitor.visitChunk(chunk);
        });
    if (actual.getValue() != checksum) {
      throw new CorruptStorageException(file, "checksum mismatch");
    }
  }

  void verifyIn(Path filesDirectory) throws IOException {
    verifyIn(filesDirectory, chunk -> {});
  }

  boolean isIntactIn(Path filesDirectory) {
    try {
      verifyIn(filesDirectory);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
