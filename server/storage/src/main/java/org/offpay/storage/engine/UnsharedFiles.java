package org.offpay.storage.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IORunnable;

/** The files of a running store to which no snapshot links, so that the store must scrub them. */
public final class UnsharedFiles {
  private UnsharedFiles() {}

  /** Runs {@code check} if {@code file} has no other link. The store may delete it meanwhile. */
  public static void verifyFile(Path file, IORunnable check) throws IOException {
    try {
      if (Files.getAttribute(file, "unix:nlink").equals(1)) {
        check.run();
      }
    } catch (IOException e) {
      if (Files.exists(file)) {
        throw e;
      }
    }
  }
}
