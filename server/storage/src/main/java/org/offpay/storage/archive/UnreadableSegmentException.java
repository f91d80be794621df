package org.offpay.storage.archive;

import java.io.IOException;
import java.nio.file.Path;

/** A slot of a full segment is absent or damaged. */
final class UnreadableSegmentException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;

  UnreadableSegmentException(Path file, IOException cause) {
    super(file + ": " + cause.getMessage(), cause);
    this.file = file;
  }

  Path getFile() {
    return file;
  }
}
