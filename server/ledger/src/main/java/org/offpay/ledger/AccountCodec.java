package org.offpay.ledger;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads and writes a CBOR array of unsigned integers without creating a parser: every credit
 * rewrites an account, and an audit reads all of them. A transfer total of 0 is omitted, which
 * gives the five fields of earlier releases.
 */
final class AccountCodec {
  private static final int FIELD_COUNT = 6;
  private static final byte ARRAY_START = (byte) 0x9F;
  private static final byte ARRAY_END = (byte) 0xFF;

  /** A lower header is the value itself. This header + n precedes a value of 2^n bytes. */
  private static final int FIRST_LENGTH_HEADER = 24;

  private static final int LAST_LENGTH_HEADER = 27;

  private AccountCodec() {}

  static byte[] encode(Account account) {
    long[] fields = {
      account.balance(),
      account.depositTotal(),
      account.withdrawalTotal(),
      account.nextSerial(),
      account.retiredSerial(),
      account.transferTotal()
    };
    byte[] encoded = new byte[2 + FIELD_COUNT * (1 + Long.BYTES)];
    int length = 0;
    encoded[length++] = ARRAY_START;
    int fieldCount = account.transferTotal() == 0 ? FIELD_COUNT - 1 : FIELD_COUNT;
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      long field = fields[fieldIndex];
      int header = selectHeader(field);
      encoded[length++] = (byte) header;
      for (int index = getValueLength(header) - 1; index >= 0; index--) {
        encoded[length++] = (byte) (field >>> (index * Byte.SIZE));
      }
    }
    encoded[length++] = ARRAY_END;
    return Arrays.copyOf(encoded, length);
  }

  static Account decode(byte[] encoded) {
    long[] fields = new long[FIELD_COUNT];
    int offset = 1;
    for (int index = 0; index < FIELD_COUNT; index++) {
      if (index == FIELD_COUNT - 1 && encoded[offset] == ARRAY_END) {
        break;
      }
      int header = Byte.toUnsignedInt(encoded[offset++]);
      if (header > LAST_LENGTH_HEADER) {
        throw createMalformedError(encoded);
      }
      fields[index] = header < FIRST_LENGTH_HEADER ? header : 0;
      for (int end = offset + getValueLength(header); offset < end; offset++) {
        fields[index] = (fields[index] << Byte.SIZE) | Byte.toUnsignedLong(encoded[offset]);
      }
    }
    if (encoded[0] != ARRAY_START || encoded[offset] != ARRAY_END) {
      throw createMalformedError(encoded);
    }
    return new Account(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
  }

  private static IllegalArgumentException createMalformedError(byte[] encoded) {
    return new IllegalArgumentException("malformed Account: " + HexFormat.of().formatHex(encoded));
  }

  private static int selectHeader(long value) {
    int header = (int) Math.min(value, FIRST_LENGTH_HEADER);
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value);
    while (header >= FIRST_LENGTH_HEADER && getValueLength(header) * Byte.SIZE < bitCount) {
      header++;
    }
    return header;
  }

  private static int getValueLength(int header) {
    return header < FIRST_LENGTH_HEADER ? 0 : 1 << (header - FIRST_LENGTH_HEADER);
  }
}
