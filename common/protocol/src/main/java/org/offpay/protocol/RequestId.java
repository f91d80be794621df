package org.offpay.protocol;

import java.util.Random;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.FixedBytes;

/** The payee's random identifier of one payment request. */
public final class RequestId extends FixedBytes {
  public static final int LENGTH = 16;

  public RequestId(byte[] bytes) {
    super("request id", LENGTH, bytes);
  }

  public static RequestId readFrom(ByteReader reader) {
    return new RequestId(reader.readBytes(LENGTH));
  }

  public static RequestId generate(Random random) {
    return new RequestId(generateBytes(random, LENGTH));
  }
}
