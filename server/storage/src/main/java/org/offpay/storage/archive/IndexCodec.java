package org.offpay.storage.archive;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.offpay.ledger.store.ByteCursor;

/**
 * The rows of both archive indexes. A key is a wallet id and a second number. A posting row holds
 * ascending positions, each stored as an unsigned LEB128 difference from the one before.
 */
final class IndexCodec {
  static final int KEY_LENGTH = 2 * Long.BYTES;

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
    ByteCursor encoded =
        new ByteCursor(new byte[(toIndex - fromIndex) * ByteCursor.MAX_VARINT_LENGTH], 0);
    long previous = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      encoded.writeVarint(positions[index] - previous);
      previous = positions[index];
    }
    return encoded.copyWrittenBytes();
  }

  static void decodePositions(byte[] encoded, LongConsumer consumer) {
    long position = 0;
    for (ByteCursor deltas = new ByteCursor(encoded, 0); deltas.hasRemaining(); ) {
      position += deltas.readVarint();
      consumer.accept(position);
    }
  }

  static long decodeLastPosition(byte[] encoded) {
    long[] last = new long[1];
    decodePositions(encoded, position -> last[0] = position);
    return last[0];
  }
}
