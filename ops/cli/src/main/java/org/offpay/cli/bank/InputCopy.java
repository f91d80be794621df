package org.offpay.cli.bank;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.admin.csv.CsvTable;

/** A private copy of an input file, so that the rows that are sent are those that were checked. */
record InputCopy(Path original, Path path) implements Closeable {
  /** Copies {@code original} to a temporary file that only its owner can read. */
  static InputCopy create(Path original) throws IOException {
    CsvTable.requireFile(original);
    Path path = Files.createTempFile("offpay-import", ".csv");
    path.toFile().deleteOnExit();
    try (OutputStream output = Files.newOutputStream(path)) {
      Files.copy(original, output);
    }
    return new InputCopy(original, path);
  }

  /** Refuses a file that is still being written, because the copy may end inside a row. */
  void requireUnchanged() throws IOException {
    if (Files.mismatch(original, path) >= 0) {
      throw new IllegalArgumentException(
          "nothing was imported, because " + original + " changed while it was checked");
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
