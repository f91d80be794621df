package org.offpay.protocol;

import java.util.Arrays;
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

  /** Returns an id that starts with {@code device}, to which statements attribute the payment. */
  public static RequestId generate(DeviceId device, Random random) {
    byte[] bytes = generateBytes(random, LENGTH);
    System.arraycopy(device.toBytes(), 0, bytes, 0, DeviceId.LENGTH);
    return new RequestId(bytes);
  }

  /** Returns the device that made the request. A wholly random id names no existing device. */
  public DeviceId getDeviceId() {
    return new DeviceId(Arrays.copyOf(toBytes(), DeviceId.LENGTH));
  }
}
