package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.ByteCursor;
import org.offpay.storage.engine.SortedFileWriter;

/**
 * The stored rows of the serial index. A row holds one generation's entries for one payer and one
 * block of 256 serials. Its key has the highest of those serials, and is unique because a serial is
 * indexed once. Its value is that serial's position, then the last byte and the position of each
 * other serial.
 */
final class SerialRows {
  private static final long BLOCK_MASK = 0xFF;

  private SerialRows() {}

  /** Returns a key above every row that can hold {@code serial} or a lower one. */
  static byte[] encodeEndKey(long payer, long serial) {
    return Arrays.copyOf(
        IndexCodec.encodeKey(payer, serial | BLOCK_MASK), IndexCodec.KEY_LENGTH + 1);
  }

  /** Writes the entries of one payer, and may reorder them within the range. */
  static void writeRows(
      long payer,
      long[] serials,
      long[] positions,
      int fromIndex,
      int toIndex,
      SortedFileWriter writer) {
    if (findBlockEnd(serials, fromIndex, toIndex) < toIndex) {
      LongArrays.quickSort(serials, positions, fromIndex, toIndex);
    }
    for (int start = fromIndex; start < toIndex; ) {
      int end = findBlockEnd(serials, start, toIndex);
      int keyIndex = findMaxIndex(serials, start, end);
      ByteCursor value =
          new ByteCursor(new byte[(end - start) * (1 + ByteCursor.MAX_VARINT_LENGTH)], 0);
      value.writeVarint(positions[keyIndex]);
      for (int index = start; index < end; index++) {
        if (index != keyIndex) {
          value.writeByte((byte) serials[index]);
          value.writeVarint(positions[index]);
        }
      }
      writer.writeRow(IndexCodec.encodeKey(payer, serials[keyIndex]), value.copyWrittenBytes());
      start = end;
    }
  }

  static void decodeRow(byte[] key, byte[] value, Archive.SerialVisitor visitor) {
    long keySerial = IndexCodec.decodeKeyNumber(key);
    ByteCursor entries = new ByteCursor(value, 0);
    visitor.visitEntry(keySerial, entries.readVarint());
    while (entries.hasRemaining()) {
      long serial = (keySerial & ~BLOCK_MASK) | Byte.toUnsignedLong(entries.readByte());
      visitor.visitEntry(serial, entries.readVarint());
    }
  }

  static long decodeLastPosition(byte[] key, byte[] value) {
    long[] last = new long[1];
    decodeRow(key, value, (serial, position) -> last[0] = Math.max(last[0], position));
    return last[0];
  }

  /** Returns the end of the run of serials that share the block of the first. */
  private static int findBlockEnd(long[] serials, int fromIndex, int toIndex) {
    int end = fromIndex + 1;
    while (end < toIndex && (serials[end] | BLOCK_MASK) == (serials[fromIndex] | BLOCK_MASK)) {
      end++;
    }
    return end;
  }

  private static int findMaxIndex(long[] serials, int fromIndex, int toIndex) {
    int maxIndex = fromIndex;
    for (int index = fromIndex + 1; index < toIndex; index++) {
      maxIndex = serials[index] > serials[maxIndex] ? index : maxIndex;
    }
    return maxIndex;
  }
}
