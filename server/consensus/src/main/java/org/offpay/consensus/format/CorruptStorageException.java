package org.offpay.consensus.format;

import java.io.IOException;
import java.nio.file.Path;

/** A file of the replica is missing or does not hold what was written to it. */
public final class CorruptStorageException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptStorageException(Path file, String problem) {
    super(file + " is corrupt: " + problem);
  }
}
