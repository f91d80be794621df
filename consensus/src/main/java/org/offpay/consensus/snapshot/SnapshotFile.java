package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * One file of a snapshot.
 *
 * @param name its path relative to the snapshot's files directory
 * @param checksum CRC-32C in the high and CRC-32 in the low half. Both have CPU support, and 32
 *     bits are too few to conclude that two replicas hold the same content.
 */
public record SnapshotFile(String name, long sizeBytes, long checksum) {
  private static final int READ_BUFFER_BYTES = 128 << 10;

  public SnapshotFile {
    Path path = Path.of(name).normalize();
    if (path.isAbsolute() || path.startsWith("..")) {
      throw new IllegalArgumentException("name must stay inside the snapshot: " + name);
    }
  }

  /** Reads the whole file. */
  static SnapshotFile describeFile(Path filesDirectory, String name) throws IOException {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
    try (FileChannel channel = FileChannel.open(filesDirectory.resolve(name))) {
      while (channel.read(buffer.clear()) >= 0) {
        high.update(buffer.flip());
        low.update(buffer.rewind());
      }
      return new SnapshotFile(name, channel.position(), (high.getValue() << 32) | low.getValue());
    }
  }

  boolean isIntactIn(Path filesDirectory) throws IOException {
    return Files.isRegularFile(filesDirectory.resolve(name))
        && equals(describeFile(filesDirectory, name));
  }
}
