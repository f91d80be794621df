package org.offpay.admin.bank;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.offpay.io.DirectoryLock;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;

/**
 * The files that one full audit leaves for the next. Other files in {@code path} are left alone.
 */
public record AuditDirectory(Path path) {
  private static final String PREFIX = "offpay-audit";
  private static final String DATA_SUFFIX = ".payments";

  /** Creates the directory if it is missing, and throws if another audit is using it. */
  public Closeable acquireLock() throws IOException {
    return DirectoryLock.acquire(path, "another audit is using " + path);
  }

  public Path getStateFile() {
    return path.resolve(PREFIX + ".state");
  }

  /** Creates a file that only its owner can read, and that {@link #commitState} may delete. */
  public Path createFile() throws IOException {
    return Files.createTempFile(path, PREFIX, DATA_SUFFIX);
  }

  /**
   * Makes {@code staging} the state durably, and deletes the created files that it does not name.
   */
  public void commitState(Path staging, Set<String> keptNames) throws IOException {
    for (String name : keptNames) {
      DurableFiles.sync(path.resolve(name));
    }
    DurableFiles.sync(staging);
    DurableFiles.rename(staging, getStateFile());
    for (Path file : FileIo.listDirectory(path)) {
      String name = file.getFileName().toString();
      if (name.startsWith(PREFIX) && name.endsWith(DATA_SUFFIX) && !keptNames.contains(name)) {
        Files.delete(file);
      }
    }
  }
}
