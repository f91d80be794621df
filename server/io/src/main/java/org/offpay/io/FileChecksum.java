package org.offpay.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * CRC-32C in the high and CRC-32 in the low half of a long. Both have CPU support, and 32 bits are
 * too few to conclude that two replicas hold the same content.
 */
public final class FileChecksum {
  private static final int READ_BUFFER_BYTES = 128 << 10;

  private final CRC32C high = new CRC32C();
  private final CRC32 low = new CRC32();

  /** Reads the whole file and returns its checksum. */
  public static long computeValue(Path file) throws IOException {
    return computeValue(file, chunk -> {});
  }

  /** Also passes the file's bytes to {@code visitor}. */
  public static long computeValue(Path file, FileScanner.ChunkVisitor visitor) throws IOException {
    FileChecksum checksum = new FileChecksum();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.addBytes(buffer.flip());
        visitor.visitChunk(buffer);
      }
    }
    return checksum.getValue();
  }

  /** Adds the remaining {@code bytes} without consuming them. */
  public void addBytes(ByteBuffer bytes) {
    high.update(bytes.duplicate());
    low.update(bytes.duplicate());
  }

  public long getValue() {
    return (high.getValue() << Integer.SIZE) | low.getValue();
  }
}
