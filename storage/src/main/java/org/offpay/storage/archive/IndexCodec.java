package org.offpay.storage.archive;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The rows of both archive indexes. A key is a wallet id and a second number. A posting row holds
 * ascending positions, each stored as an unsigned LEB128 difference from the one before.
 */
final class IndexCodec {
  static final int KEY_LENGTH = 2 * Long.BYTES;
  static final int MAX_VARINT_LENGTH = 10;

  private IndexCodec() {}

  /**
   * Inverts the sign bits, so that keys sort as bytes the way the numbers sort as signed values.
   */
  static byte[] encodeKey(long wallet, long number) {
    return ByteBuffer.allocate(KEY_LENGTH)
        .putLong(wallet ^ Long.MIN_VALUE)
        .putLong(number ^ Long.MIN_VALUE)
        .array();
  }

  static long decodeKeyNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Long.BYTES) ^ Long.MIN_VALUE;
  }

  static byte[] encodePositions(long[] positions, int fromIndex, int toIndex) {
    byte[] encoded = new byte[(toIndex - fromIndex) * MAX_VARINT_LENGTH];
    int length = 0;
    long previous = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      length = writeVarint(positions[index] - previous, encoded, length);
      previous = positions[index];
    }
    return Arrays.copyOf(encoded, length);
  }

  static void decodePositions(byte[] encoded, LongConsumer consumer) {
    long position = 0;
    for (ByteBuffer deltas = ByteBuffer.wrap(encoded); deltas.hasRemaining(); ) {
      position += readVarint(deltas);
      consumer.accept(position);
    }
  }

  /** Writes unsigned LEB128, and returns the offset after it. */
  static int writeVarint(long value, byte[] target, int offset) {
    for (; value >= 0x80; value >>>= 7) {
      target[offset++] = (byte) (value | 0x80);
    }
    target[offset] = (byte) value;
    return offset + 1;
  }

  static long readVarint(ByteBuffer source) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = source.get();
      value |= (part & 0x7FL) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }

  static long decodeLastPosition(byte[] encoded) {
    long[] last = new long[1];
    decodePositions(encoded, position -> last[0] = position);
    return last[0];
  }
}
