package org.offpay.storage.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Directory operations that {@link Files} lacks. */
public final class Directories {
  private Directories() {}

  /** Returns the entries of {@code directory} in order of name. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  /** Deletes {@code directory} and its contents, if it exists. */
  public static void deleteRecursively(Path directory) throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }
}
