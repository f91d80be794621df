package org.offpay.storage.archive;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The rows of both archive indexes. A key is a wallet id and a second number. A value is a list of
 * ascending positions, each stored as an unsigned LEB128 difference from the one before.
 */
final class IndexCodec {
  private static final int KEY_LENGTH = 2 * Long.BYTES;
  private static final int MAX_VARINT_LENGTH = 10;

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
      long delta = positions[index] - previous;
      for (; delta >= 0x80; delta >>>= 7) {
        encoded[length++] = (byte) (delta | 0x80);
      }
      encoded[length++] = (byte) delta;
      previous = positions[index];
    }
    return Arrays.copyOf(encoded, length);
  }

  static void decodePositions(byte[] encoded, LongConsumer consumer) {
    long position = 0;
    int shift = 0;
    for (byte part : encoded) {
      position += (part & 0x7FL) << shift;
      shift += 7;
      if (part >= 0) {
        consumer.accept(position);
        shift = 0;
      }
    }
  }

  static long decodeLastPosition(byte[] encoded) {
    long[] last = new long[1];
    decodePositions(encoded, position -> last[0] = position);
    return last[0];
  }
}
