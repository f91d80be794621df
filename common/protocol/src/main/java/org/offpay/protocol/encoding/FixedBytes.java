package org.offpay.protocol.encoding;

import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** An immutable byte string of a fixed length, equal only to values of the same subclass. */
public abstract class FixedBytes {
  final byte[] bytes;

  protected FixedBytes(String name, int length, byte[] bytes) {
    if (bytes.length != length) {
      throw new MalformedMessageException(
          name + " must be " + length + " bytes, got " + bytes.length);
    }
    this.bytes = bytes.clone();
  }

  protected static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns a copy of the bytes. */
  public final byte[] toBytes() {
    return bytes.clone();
  }

  @Override
  @SuppressWarnings("EqualsGetClass") // A packet digest must never equal a payment id.
  public final boolean equals(@Nullable Object other) {
    return other != null
        && other.getClass() == getClass()
        && Arrays.equals(bytes, ((FixedBytes) other).bytes);
  }

  @Override
  public final int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns lowercase hexadecimal digits. */
  @Override
  public final String toString() {
    return ByteText.encodeHex(bytes);
  }
}
