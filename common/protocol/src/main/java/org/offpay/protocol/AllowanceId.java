package org.offpay.protocol;

import java.util.Random;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;

/** An unpredictable 128-bit allowance identifier. */
public record AllowanceId(long high, long low) {
  public static final int LENGTH = 16;

  public static AllowanceId generate(Random random) {
    return new AllowanceId(random.nextLong(), random.nextLong());
  }

  /** Parses the hexadecimal digits that {@link #toString} returns. */
  public static AllowanceId parse(String text) {
    return ByteReader.parseMessage(
        "allowance id", ByteText.decodeHex("allowance id", text), AllowanceId::readFrom);
  }

  public static AllowanceId readFrom(ByteReader reader) {
    return new AllowanceId(reader.readInt64(), reader.readInt64());
  }

  public byte[] toBytes() {
    return new ByteWriter(LENGTH).writeInt64(high).writeInt64(low).toBytes();
  }

  @Override
  public String toString() {
    return ByteText.encodeHex(toBytes());
  }
}
