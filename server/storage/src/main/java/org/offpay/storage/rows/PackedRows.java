package org.offpay.storage.rows;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.SortedFileWriter;

/**
 * Rows in arrival order, in two primitive arrays that the garbage collector need not trace. A later
 * row overrides an earlier one with the same key.
 */
final class PackedRows {
  private static final int KEY_START = 0;
  private static final int KEY_END = 1;
  private static final int VALUE_END = 2;
  private static final int OFFSETS_PER_ROW = 3;
  private static final int TOMBSTONE = -1;
  private static final int BYTES_PER_SORT_KEY = 4;
  private static final int PREFETCH_COUNT = 32;
  private static final int ROW_BITS = 27;
  private static final long ROW_MASK = (1L << ROW_BITS) - 1;

  /** The key of each row, followed by its value. */
  private byte[] bytes = {};

  private int[] offsets = {};
  private int byteCount;
  private int rowCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  /** Appends a row, or a tombstone if {@code value} is null, and returns its index. */
  int addRow(byte[] key, byte @Nullable [] value) {
    int base = rowCount * OFFSETS_PER_ROW;
    offsets = IntArrays.grow(offsets, base + OFFSETS_PER_ROW);
    offsets[base + KEY_START] = byteCount;
    offsets[base + KEY_END] = appendBytes(key);
    offsets[base + VALUE_END] = value == null ? TOMBSTONE : appendBytes(value);
    return rowCount++;
  }

  /** Overwrites the value of {@code row} if it has the same length. */
  boolean tryReplaceValue(int row, byte[] value) {
    int valueStart = getOffset(row, KEY_END);
    boolean hasSameLength = getOffset(row, VALUE_END) == valueStart + value.length;
    if (hasSameLength) {
      System.arraycopy(value, 0, bytes, valueStart, value.length);
    }
    return hasSameLength;
  }

  /** Appends all rows of {@code other}. */
  void addAll(PackedRows other) {
    int base = rowCount * OFFSETS_PER_ROW;
    int offsetCount = other.rowCount * OFFSETS_PER_ROW;
    offsets = IntArrays.ensureCapacity(offsets, base + offsetCount);
    for (int index = 0; index < offsetCount; index++) {
      int offset = other.offsets[index];
      offsets[base + index] = offset == TOMBSTONE ? TOMBSTONE : byteCount + offset;
    }
    bytes = ByteArrays.ensureCapacity(bytes, byteCount + other.byteCount);
    System.arraycopy(other.bytes, 0, bytes, byteCount, other.byteCount);
    byteCount += other.byteCount;
    rowCount += other.rowCount;
  }

  long getSizeBytes() {
    return byteCount + (long) rowCount * OFFSETS_PER_ROW * Integer.BYTES;
  }

  boolean hasKey(int row, byte[] key) {
    return Arrays.equals(
        bytes, getOffset(row, KEY_START), getOffset(row, KEY_END), key, 0, key.length);
  }

  byte[] getKey(int row) {
    return Arrays.copyOfRange(bytes, getOffset(row, KEY_START), getOffset(row, KEY_END));
  }

  /** Returns the value of {@code row}, or empty for a tombstone. */
  Optional<byte[]> getValue(int row) {
    int valueEnd = getOffset(row, VALUE_END);
    return valueEnd == TOMBSTONE
        ? Optional.empty()
        : Optional.of(Arrays.copyOfRange(bytes, getOffset(row, KEY_END), valueEnd));
  }

  /** Writes the last version of each key. Other threads may read meanwhile. */
  void writeSorted(SortedFileWriter writer) {
    IntArrayList sortedRows = new IntArrayList(rowCount);
    if (rowCount > 0) {
      sortRange(LongStream.range(0, rowCount).toArray(), 0, rowCount, 0, sortedRows);
    }
    for (int index = 0; index < sortedRows.size(); index++) {
      if (index % PREFETCH_COUNT == 0) {
        prefetchRows(
            sortedRows.elements(), index, Math.min(index + PREFETCH_COUNT, sortedRows.size()));
      }
      int row = sortedRows.getInt(index);
      writer.writeRow(
          bytes, getOffset(row, KEY_START), getOffset(row, KEY_END), getOffset(row, VALUE_END));
    }
  }

  /** These reads are independent, so their cache misses overlap. */
  private void prefetchRows(int[] rows, int fromIndex, int toIndex) {
    int sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      int start = getOffset(rows[index], KEY_START);
      int last = Math.max(start, getOffset(rows[index], VALUE_END) - 1);
      sum += bytes[start] + bytes[(start + last) >>> 1] + bytes[last];
    }
    prefetchSink = sum;
  }

  /**
   * Sorts a range of rows whose keys share {@code prefixLength} bytes. Each sort key is the next
   * bytes of a key followed by its row index, because comparing whole keys misses the CPU's cache.
   */
  private void sortRange(
      long[] sortKeys, int start, int end, int prefixLength, IntArrayList sortedRows) {
    int lastRow = (int) (sortKeys[end - 1] & ROW_MASK);
    if (end - start == 1 || getKeyLength(lastRow) < prefixLength) {
      sortedRows.add(lastRow);
      return;
    }
    for (int index = start; index < end; index++) {
      sortKeys[index] = createSortKey((int) (sortKeys[index] & ROW_MASK), prefixLength);
    }
    Arrays.sort(sortKeys, start, end);
    int runStart = start;
    for (int index = start + 1; index <= end; index++) {
      if (index == end || sortKeys[index] >>> ROW_BITS != sortKeys[runStart] >>> ROW_BITS) {
        sortRange(sortKeys, runStart, index, prefixLength + BYTES_PER_SORT_KEY, sortedRows);
        runStart = index;
      }
    }
  }

  /** A byte takes 9 bits, so that the end of a key sorts before a zero byte. */
  private long createSortKey(int row, int prefixLength) {
    int start = getOffset(row, KEY_START) + prefixLength;
    int keyEnd = getOffset(row, KEY_END);
    long digits = 0;
    for (int offset = start; offset < start + BYTES_PER_SORT_KEY; offset++) {
      int digit = offset < keyEnd ? Byte.toUnsignedInt(bytes[offset]) + 1 : 0;
      digits = (digits << (Byte.SIZE + 1)) | digit;
    }
    return (digits << ROW_BITS) | row;
  }

  private int getKeyLength(int row) {
    return getOffset(row, KEY_END) - getOffset(row, KEY_START);
  }

  /** Returns the offset after the appended bytes. */
  private int appendBytes(byte[] source) {
    bytes = ByteArrays.grow(bytes, byteCount + source.length);
    System.arraycopy(source, 0, bytes, byteCount, source.length);
    byteCount += source.length;
    return byteCount;
  }

  private int getOffset(int row, int field) {
    return offsets[row * OFFSETS_PER_ROW + field];
  }
}
