package org.offpay.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exclusive use of a directory, until the lock is closed or the process ends. */
public final class DirectoryLock implements Closeable {
  public static final String FILE_NAME = "lock";

  /** POSIX releases a lock when the process closes any descriptor of the file, so open only one. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /**
   * Creates {@code directory} if it is missing, and locks it.
   *
   * @throws IOException with {@code conflictMessage} if the directory is locked already
   */
  public static synchronized DirectoryLock acquire(Path directory, String conflictMessage)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Path file = directory.toRealPath().resolve(FILE_NAME);
    if (LOCKED_FILES.contains(file)) {
      throw new IOException(conflictMessage);
    }
    FileChannel channel = FileIo.openOrCreate(file);
    try {
      if (channel.tryLock() == null) {
        throw new IOException(conflictMessage);
      }
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    LOCKED_FILES.add(file);
    return new DirectoryLock(file, channel);
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      try {
        channel.close();
      } finally {
        LOCKED_FILES.remove(file);
      }
    }
  }
}
