package org.offpay.consensus.snapshot;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.io.Checksums;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;

/**
 * An erasure code for one immutable file: a checksum for each block, and the XOR of the blocks in
 * each column. Block {@code i} is in column {@code i % COLUMN_COUNT}, and one block of each column
 * can be recomputed.
 */
final class FileParity {
  static final int BLOCK_BYTES = 4096;
  static final int COLUMN_COUNT = 16;

  private final int[] blockChecksums;
  private final byte[][] columns;

  private FileParity(int[] blockChecksums, byte[][] columns) {
    this.blockChecksums = blockChecksums;
    this.columns = columns;
  }

  static FileParity readFrom(DataInput input) throws IOException {
    int[] blockChecksums = new int[input.readInt()];
    for (int index = 0; index < blockChecksums.length; index++) {
      blockChecksums[index] = input.readInt();
    }
    byte[][] columns = new byte[Math.min(blockChecksums.length, COLUMN_COUNT)][BLOCK_BYTES];
    for (byte[] column : columns) {
      input.readFully(column);
    }
    return new FileParity(blockChecksums, columns);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(blockChecksums.length);
    for (int checksum : blockChecksums) {
      output.writeInt(checksum);
    }
    for (byte[] column : columns) {
      output.write(column);
    }
  }

  /**
   * Writes the original {@code sizeBytes} of {@code damagedFile}, which may be missing, to {@code
   * output}.
   *
   * @throws CorruptStorageException if two blocks of one column are damaged
   */
  void writeRepairedFile(Path damagedFile, long sizeBytes, FileChannel output) throws IOException {
    byte[][] remainders = Arrays.stream(columns).map(byte[]::clone).toArray(byte[][]::new);
    Map<Integer, Long> damagedOffsetsByColumn = new HashMap<>();
    try (FileChannel input = Files.exists(damagedFile) ? FileChannel.open(damagedFile) : null) {
      for (int index = 0; index < blockChecksums.length; index++) {
        long offset = (long) index * BLOCK_BYTES;
        ByteBuffer block = ByteBuffer.allocate(getBlockBytes(offset, sizeBytes));
        if (tryReadBlock(input, offset, block)
            && Checksums.computeCrc32c(block) == blockChecksums[index]) {
          xorBlock(remainders[index % COLUMN_COUNT], block.array(), block.limit());
          FileIo.writeFully(output, offset, block);
        } else if (damagedOffsetsByColumn.put(index % COLUMN_COUNT, offset) != null) {
          throw new CorruptStorageException(
              damagedFile, "its parity cannot also repair the block at offset " + offset);
        }
      }
    }
    for (Map.Entry<Integer, Long> damaged : damagedOffsetsByColumn.entrySet()) {
      long offset = damaged.getValue();
      FileIo.writeFully(
          output,
          offset,
          ByteBuffer.wrap(remainders[damaged.getKey()], 0, getBlockBytes(offset, sizeBytes)));
    }
  }

  private static int getBlockBytes(long offset, long sizeBytes) {
    return (int) Math.min(BLOCK_BYTES, sizeBytes - offset);
  }

  /** Returns false if the block is missing or unreadable. */
  private static boolean tryReadBlock(@Nullable FileChannel input, long offset, ByteBuffer block) {
    try {
      return input != null && FileIo.readFully(input, offset, block).hasRemaining();
    } catch (IOException e) {
      return false;
    }
  }

  private static void xorBlock(byte[] column, byte[] block, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      column[index] ^= block[index];
    }
  }

  /** Computes the parity of the bytes that it receives in order. */
  static final class Builder {
    private final IntStream.Builder blockChecksums = IntStream.builder();
    private final byte[][] columns = new byte[COLUMN_COUNT][BLOCK_BYTES];
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private int blockCount;

    /** Does not consume {@code bytes}. */
    void addBytes(ByteBuffer bytes) {
      for (int offset = bytes.position(); offset < bytes.limit(); ) {
        int byteCount = Math.min(block.remaining(), bytes.limit() - offset);
        block.put(bytes.slice(offset, byteCount));
        offset += byteCount;
        if (!block.hasRemaining()) {
          finishBlock();
        }
      }
    }

    FileParity build() {
      if (block.position() > 0) {
        finishBlock();
      }
      return new FileParity(
          blockChecksums.build().toArray(),
          Arrays.copyOf(columns, Math.min(blockCount, COLUMN_COUNT)));
    }

    private void finishBlock() {
      blockChecksums.add(Checksums.computeCrc32c(block.flip()));
      xorBlock(columns[blockCount++ % COLUMN_COUNT], block.array(), block.limit());
      block.clear();
    }
  }
}
