package org.offpay.io;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Complete positional reads and writes, and directory listing. */
public final class FileIo {
  private static final Set<String> VOLUME_ENTRY_NAMES = Set.of("lost+found", ".snapshot", ".zfs");

  private FileIo() {}

  /** Throws {@link EOFException} if the file ends before {@code offset + byteCount}. */
  public static ByteBuffer readFully(FileChannel channel, long offset, int byteCount)
      throws IOException {
    return readFully(channel, offset, ByteBuffer.allocate(byteCount));
  }

  /** Fills the cleared {@code buffer} and flips it. */
  public static ByteBuffer readFully(FileChannel channel, long offset, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the file ends before offset " + (offset + buffer.limit()));
      }
    }
    return buffer.flip();
  }

  /** Returns the offset after the written bytes. */
  public static long writeFully(FileChannel channel, long offset, ByteBuffer buffer)
      throws IOException {
    long endOffset = offset + buffer.remaining();
    while (buffer.hasRemaining()) {
      channel.write(buffer, endOffset - buffer.remaining());
    }
    return endOffset;
  }

  public static FileChannel openOrCreate(Path file) throws IOException {
    return FileChannel.open(
        file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** As {@link #listDirectory}, without what a file system creates in the root of a new volume. */
  public static List<Path> listContent(Path directory) throws IOException {
    return listDirectory(directory).stream()
        .filter(child -> !VOLUME_ENTRY_NAMES.contains(String.valueOf(child.getFileName())))
        .toList();
  }

  /** Returns the children of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    }
  }
}
