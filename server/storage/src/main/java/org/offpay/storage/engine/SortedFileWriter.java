package org.offpay.storage.engine;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes rows, in strictly ascending order of key, to one table file for {@link Database}. */
public final class SortedFileWriter {
  private final SstFileWriter writer;
  private final Path file;
  private boolean opened;

  SortedFileWriter(SstFileWriter writer, Path file) {
    this.writer = writer;
    this.file = file;
  }

  /** Copies a row to the file, or a tombstone if {@code value} is null. */
  public void writeRow(byte[] key, byte @Nullable [] value) {
    try {
      if (!opened) {
        writer.open(file.toString());
        opened = true;
      }
      if (value == null) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
    } catch (RocksDBException e) {
      throw new StorageException("cannot write " + file, e);
    }
  }

  /** Completes the file, or returns false if there were no rows and so is no file. */
  boolean finishFile() throws RocksDBException, IOException {
    if (opened) {
      writer.finish();
      // SstFileWriter evicts its file from the page cache, but new rows are the likeliest to be
      // read.
      Files.copy(file, OutputStream.nullOutputStream());
    }
    return opened;
  }
}
