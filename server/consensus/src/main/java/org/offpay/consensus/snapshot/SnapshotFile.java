package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileChecksum;
import org.offpay.io.FileScanner;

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

  /** Throws unless the disk holds this file. {@code rateLimiter} gets the size of each read. */
  void verifyIn(Path filesDirectory, LongConsumer rateLimiter) throws IOException {
    Path file = filesDirectory.resolve(name);
    FileChecksum actual = new FileChecksum();
    if (!Files.isRegularFile(file) || Files.size(file) != sizeBytes) {
      throw new CorruptStorageException(file, "it is missing, or its size is not " + sizeBytes);
    }
    FileScanner.scanFile(
        file,
        chunk -> {
          actual.addBytes(chunk);
          rateLimiter.accept(chunk.remaining());
        });
    if (actual.getValue() != checksum) {
      throw new CorruptStorageException(file, "checksum mismatch");
    }
  }

  void verifyIn(Path filesDirectory) throws IOException {
    verifyIn(filesDirectory, byteCount -> {});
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
