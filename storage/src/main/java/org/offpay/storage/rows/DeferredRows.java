package org.offpay.storage.rows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.SortedFileWriter;

/** Write-only rows, packed into one buffer in arrival order and sorted on the background thread. */
final class DeferredRows {
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;
  private static final int TOMBSTONE_LENGTH = -1;

  /** Each row is its key length, its value length, its key and its value. */
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  private final IntArrayList rowOffsets = new IntArrayList();

  void addRow(byte[] key, byte @Nullable [] value) {
    int rowLength = HEADER_LENGTH + key.length + (value == null ? 0 : value.length);
    if (buffer.remaining() < rowLength) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + rowLength).put(buffer.flip());
    }
    rowOffsets.add(buffer.position());
    buffer.putInt(key.length).putInt(value == null ? TOMBSTONE_LENGTH : value.length).put(key);
    if (value != null) {
      buffer.put(value);
    }
  }

  int getSizeBytes() {
    return buffer.position();
  }

  /** Writes the last version of each key. */
  void writeSorted(SortedFileWriter writer) {
    int[] offsets = rowOffsets.toIntArray();
    IntArrays.stableSort(offsets, this::compareKeys);
    for (int index = 0; index < offsets.length; index++) {
      if (index + 1 == offsets.length || compareKeys(offsets[index], offsets[index + 1]) != 0) {
        writeRow(offsets[index], writer);
      }
    }
  }

  private void writeRow(int offset, SortedFileWriter writer) {
    int keyEnd = getKeyEnd(offset);
    int valueLength = buffer.getInt(offset + Integer.BYTES);
    writer.writeRow(
        Arrays.copyOfRange(buffer.array(), offset + HEADER_LENGTH, keyEnd),
        valueLength == TOMBSTONE_LENGTH
            ? null
            : Arrays.copyOfRange(buffer.array(), keyEnd, keyEnd + valueLength));
  }

  private int compareKeys(int leftOffset, int rightOffset) {
    byte[] bytes = buffer.array();
    return Arrays.compareUnsigned(
        bytes,
        leftOffset + HEADER_LENGTH,
        getKeyEnd(leftOffset),
        bytes,
        rightOffset + HEADER_LENGTH,
        getKeyEnd(rightOffset));
  }

  private int getKeyEnd(int offset) {
    return offset + HEADER_LENGTH + buffer.getInt(offset);
  }
}
