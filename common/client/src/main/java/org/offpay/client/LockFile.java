package org.offpay.client;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Exclusive use of a phone's store file, until the lock is closed or the process ends. */
public final class LockFile implements Closeable {
  /** POSIX releases a lock when the process closes any descriptor of the file, so open only one. */
  private static final Set<File> OPEN_FILES = Collections.synchronizedSet(new HashSet<>());

  private final File file;
  private final FileChannel channel;
  private boolean isClosed;

  private LockFile(File file) throws IOException {
    this.file = file;
    try {
      channel = new RandomAccessFile(file, "rw").getChannel();
    } catch (IOException e) {
      OPEN_FILES.remove(file);
      throw e;
    }
  }

  /**
   * Locks the sibling of {@code storeFile} whose name ends in {@code .lock}.
   *
   * @param waitsForOtherProcess whether to block, rather than fail, while another process has it
   * @throws IOException also if this process has the lock already
   */
  public static LockFile lockStore(Path storeFile, boolean waitsForOtherProcess)
      throws IOException {
    File file = new File(storeFile + ".lock").getCanonicalFile();
    String conflictMessage = "the store " + storeFile + " is open elsewhere";
    if (!OPEN_FILES.add(file)) {
      throw new ConflictException(conflictMessage);
    }
    LockFile lock = new LockFile(file);
    try {
      if ((waitsForOtherProcess ? lock.channel.lock() : lock.channel.tryLock()) == null) {
        throw new ConflictException(conflictMessage);
      }
      return lock;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Another user of the store holds the lock. */
  public static final class ConflictException extends IOException {
    private static final long serialVersionUID = 1;

    private ConflictException(String message) {
      super(message);
    }
  }

  public boolean isHeld() {
    return channel.isOpen();
  }

  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      try {
        channel.close();
      } finally {
        OPEN_FILES.remove(file);
      }
    }
  }
}
