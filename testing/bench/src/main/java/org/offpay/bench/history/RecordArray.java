package org.offpay.bench.history;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.offpay.bench.BenchmarkException;

/**
 * A large array of fixed-length byte records. One that would take over a quarter of the heap is
 * mapped from an unlinked temporary file instead. Threads may access distinct records concurrently.
 */
public final class RecordArray {
  private static final int RECORDS_PER_CHUNK = 1 << 20;

  private final int recordCount;
  private final int recordLength;
  private final ByteBuffer[] chunks;

  public RecordArray(int recordCount, int recordLength) {
    this(recordCount, recordLength, Runtime.getRuntime().maxMemory() / 4);
  }

  RecordArray(int recordCount, int recordLength, long maxHeapBytes) {
    this.recordCount = recordCount;
    this.recordLength = recordLength;
    chunks = new ByteBuffer[recordCount / RECORDS_PER_CHUNK + 1];
    long totalBytes = (long) recordCount * recordLength;
    if (totalBytes <= maxHeapBytes) {
      Arrays.setAll(chunks, chunk -> ByteBuffer.allocate(getChunkLength(chunk)));
    } else {
      mapChunks(totalBytes);
    }
  }

  public void write(int index, byte[] record) {
    chunks[index / RECORDS_PER_CHUNK].put(index % RECORDS_PER_CHUNK * recordLength, record);
  }

  /** Returns a copy of the first {@code length} bytes of a record. */
  public byte[] read(int index, int length) {
    byte[] record = new byte[length];
    chunks[index / RECORDS_PER_CHUNK].get(index % RECORDS_PER_CHUNK * recordLength, record);
    return record;
  }

  private int getChunkLength(int chunk) {
    return Math.min(RECORDS_PER_CHUNK, recordCount - chunk * RECORDS_PER_CHUNK) * recordLength;
  }

  private void mapChunks(long totalBytes) {
    try {
      Path file = Files.createTempFile("offpay-bench-", ".records");
      long usableBytes = Files.getFileStore(file).getUsableSpace();
      try (FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE)) {
        if (usableBytes < totalBytes) {
          throw new IOException(file.getParent() + " has " + usableBytes + " bytes free");
        }
        for (int chunk = 0; chunk < chunks.length; chunk++) {
          long position = (long) chunk * RECORDS_PER_CHUNK * recordLength;
          chunks[chunk] = channel.map(MapMode.READ_WRITE, position, getChunkLength(chunk));
        }
      }
    } catch (IOException exception) {
      throw new BenchmarkException(
          "cannot store " + totalBytes + " bytes in a temporary file", exception);
    }
  }
}
