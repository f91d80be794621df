package org.offpay.storage.engine;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes rows, in strictly ascending order of key, to one table file for {@link Database}. */
public final class SortedFileWriter {
  private static final int BUFFER_BYTES = 1024;

  // JNI reads direct buffers in place, but allocates a copy of each array.
  private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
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
      openFile();
      if (value == null) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
    } catch (RocksDBException e) {
      throw new StorageException("cannot write " + file, e);
    }
  }

  /** Copies a row whose value follows its key, or a tombstone if {@code valueEnd} is negative. */
  public void writeRow(byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    if (valueEnd < 0 || valueEnd - keyStart > BUFFER_BYTES) {
      writeRow(
          Arrays.copyOfRange(bytes, keyStart, keyEnd),
          valueEnd < 0 ? null : Arrays.copyOfRange(bytes, keyEnd, valueEnd));
      return;
    }
    try {
      openFile();
      writer.put(
          keyBuffer.clear().put(bytes, keyStart, keyEnd - keyStart).flip(),
          valueBuffer.clear().put(bytes, keyEnd, valueEnd - keyEnd).flip());
    } catch (RocksDBException e) {
      throw new StorageException("cannot write " + file, e);
    }
  }

  private void openFile() throws RocksDBException {
    if (!opened) {
      writer.open(file.toString());
      opened = true;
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
