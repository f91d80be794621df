package org.offpay.io;

import java.io.IOException;
import java.nio.file.Path;

/** A stored file is missing or does not hold what was written to it. */
public final class CorruptStorageException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptStorageException(Path file, String problem) {
    super(file + " is corrupt: " + problem);
  }

  public CorruptStorageException(Path file, long offset, IOException readError) {
    super(file + " is unreadable at offset " + offset + ": " + readError.getMessage(), readError);
  }

  /** Returns whether a read failed, so that the stored bytes are unknown rather than wrong. */
  public boolean isUnreadable() {
    return getCause() != null;
  }
}
