package org.offpay.io;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a file sequentially in whole blocks, as direct I/O requires. The last block is padded with
 * zeros and written again when more bytes follow. Not thread-safe.
 */
public final class FileAppender implements Closeable {
  private static final int BLOCK_BYTES = DirectIo.BLOCK_BYTES;
  private static final int BUFFER_BYTES = 2 << 20;
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  /** Whether written bytes stay in the operating system's page cache. */
  public enum CachePolicy {
    CACHE,
    /** Direct I/O, which costs less CPU. The same as {@link #CACHE} on a file system without it. */
    BYPASS
  }

  private final FileChannel channel;
  private final long initialSizeBytes;

  /** Holds the bytes from {@link #bufferOffset}, which is a block boundary, to the end. */
  private final ByteBuffer buffer;

  private long bufferOffset;

  /**
   * Opens the existing {@code file} to write from {@code offset} on, over any bytes that are there.
   *
   * @param buffer from {@link #allocateBuffer}, and used by no other open appender
   */
  public FileAppender(Path file, long offset, CachePolicy policy, ByteBuffer buffer)
      throws IOException {
    this.buffer = buffer;
    initialSizeBytes = Files.size(file);
    int tailBytes = (int) (offset % BLOCK_BYTES);
    bufferOffset = offset - tailBytes;
    channel = openChannel(file, policy);
    if (tailBytes > 0
        && channel.read(buffer.clear().limit(BLOCK_BYTES), bufferOffset) < tailBytes) {
      channel.close();
      throw new EOFException(file + " ends before offset " + offset);
    }
    buffer.clear().position(tailBytes);
  }

  /** Returns an aligned buffer, which consecutive appenders can share. */
  public static ByteBuffer allocateBuffer() {
    return DirectIo.allocateBuffer(BUFFER_BYTES);
  }

  /** Returns the offset after the last appended byte. */
  public long getEndOffset() {
    return bufferOffset + buffer.position();
  }

  /** Returns the channel on which to sync the file. */
  public FileChannel getChannel() {
    return channel;
  }

  /** Consumes {@code source}. Its bytes are in the file after {@link #flush}. */
  public void appendBytes(ByteBuffer source) throws IOException {
    while (source.remaining() > buffer.remaining()) {
      int byteCount = buffer.remaining();
      buffer.put(source.slice(source.position(), byteCount));
      source.position(source.position() + byteCount);
      flush();
    }
    buffer.put(source);
  }

  /** Writes the appended bytes to the file, without syncing it. */
  public void flush() throws IOException {
    int tailBytes = buffer.position() % BLOCK_BYTES;
    int wholeBlockBytes = buffer.position() - tailBytes;
    // A failed write must not change the end offset, at which close truncates the file.
    ByteBuffer blocks = buffer.duplicate();
    blocks.put(PADDING, 0, Math.floorMod(-tailBytes, BLOCK_BYTES)).flip();
    while (blocks.hasRemaining()) {
      channel.write(blocks, bufferOffset + blocks.position());
    }
    bufferOffset += wholeBlockBytes;
    buffer.clear().put(0, buffer, wholeBlockBytes, tailBytes).position(tailBytes);
  }

  /** Removes the padding by which the last {@link #flush} extended the file. */
  public void trimPadding() throws IOException {
    channel.truncate(Math.max(initialSizeBytes, getEndOffset()));
  }

  /** Trims the padding. Bytes that were not flushed are discarded. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (channel.isOpen()) {
        trimPadding();
      }
    }
  }

  private static FileChannel openChannel(Path file, CachePolicy policy) throws IOException {
    return policy == CachePolicy.BYPASS
        ? DirectIo.openChannel(file, READ, WRITE)
        : FileChannel.open(file, READ, WRITE);
  }
}
