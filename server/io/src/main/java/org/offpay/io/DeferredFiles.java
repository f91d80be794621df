package org.offpay.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Lists the files of a restored snapshot that are empty, because its replicas copy them after their
 * start. Each line has a size, a {@link FileChecksum} and a name.
 */
public final class DeferredFiles {
  public static final String FILE_NAME = "deferred-files";

  /** {@code name} is relative to the snapshot's directory. */
  public record Entry(String name, long sizeBytes, long checksum) {}

  private DeferredFiles() {}

  public static void writeTo(Path directory, List<Entry> entries) throws IOException {
    Files.write(
        directory.resolve(FILE_NAME),
        entries.stream()
            .map(entry -> entry.sizeBytes() + " " + entry.checksum() + " " + entry.name())
            .toList());
  }

  public static List<Entry> readFrom(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(FILE_NAME))) {
      return List.of();
    }
    return Files.readAllLines(directory.resolve(FILE_NAME)).stream()
        .map(line -> line.split(" ", 3))
        .map(fields -> new Entry(fields[2], Long.parseLong(fields[0]), Long.parseLong(fields[1])))
        .toList();
  }
}
