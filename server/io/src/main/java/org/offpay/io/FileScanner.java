package org.offpay.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads whole files with direct I/O, so that a check sees what the disk holds and evicts nothing
 * from the page cache.
 */
public final class FileScanner {
  /** Small enough not to delay a log write that queues behind it on a slow disk. */
  private static final int CHUNK_BYTES = 512 << 10;

  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> DirectIo.allocateBuffer(CHUNK_BYTES));

  /** Receives the consecutive parts of a file. */
  @FunctionalInterface
  public interface ChunkVisitor {
    /** {@code chunk} is valid only during the call, which must not start another scan. */
    void visitChunk(ByteBuffer chunk) throws IOException;
  }

  private FileScanner() {}

  public static void scanFile(Path file, ChunkVisitor visitor) throws IOException {
    ByteBuffer buffer = BUFFERS.get();
    try (FileChannel channel = DirectIo.openChannel(file, StandardOpenOption.READ)) {
      int readBytes;
      do {
        readBytes = channel.read(buffer.clear());
        visitor.visitChunk(buffer.flip());
        // Direct I/O refuses another read at an unaligned end of file.
      } while (readBytes > 0 && readBytes % DirectIo.BLOCK_BYTES == 0);
    }
  }
}
