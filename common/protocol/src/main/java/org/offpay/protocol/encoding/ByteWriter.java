package org.offpay.protocol.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Function;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** Appends big-endian fields to a growing array. */
public final class ByteWriter {
  private byte[] buffer;
  private int length;

  public ByteWriter() {
    this(256);
  }

  /** With an exact {@code expectedLength}, {@link #toBytes} makes no copy. */
  public ByteWriter(int expectedLength) {
    buffer = new byte[expectedLength];
  }

  public ByteWriter writeUint8(int value) {
    requireUnsigned(value, 8);
    int offset = reserveBytes(1);
    buffer[offset] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeUint8(value ? 1 : 0);
  }

  public ByteWriter writeUint16(int value) {
    requireUnsigned(value, 16);
    return writeUint8(value >>> 8).writeUint8(value & 0xff);
  }

  public ByteWriter writeInt32(int value) {
    int offset = reserveBytes(4);
    Pack.intToBigEndian(value, buffer, offset);
    return this;
  }

  public ByteWriter writeInt64(long value) {
    int offset = reserveBytes(8);
    Pack.longToBigEndian(value, buffer, offset);
    return this;
  }

  public ByteWriter writeBytes(byte[] value) {
    int offset = reserveBytes(value.length);
    System.arraycopy(value, 0, buffer, offset, value.length);
    return this;
  }

  public ByteWriter writeBytes(FixedBytes value) {
    return writeBytes(value.bytes);
  }

  /** Writes a uint16 length, then {@code value}. */
  public ByteWriter writeSizedBytes(byte[] value) {
    return writeUint16(value.length).writeBytes(value);
  }

  /** Writes a uint16 byte length, then {@code value} in UTF-8. */
  public ByteWriter writeText(String value) {
    return writeSizedBytes(value.getBytes(UTF_8));
  }

  /** Writes a uint16 count, then the encoding of each item. */
  public <T> ByteWriter writeList(Collection<T> items, Function<T, byte[]> encoder) {
    writeUint16(items.size());
    for (T item : items) {
      writeBytes(encoder.apply(item));
    }
    return this;
  }

  /** Writes whether {@code item} is present, then its encoding if it is. */
  public <T> ByteWriter writeOptional(@Nullable T item, Function<T, byte[]> encoder) {
    return item == null ? writeBoolean(false) : writeBoolean(true).writeBytes(encoder.apply(item));
  }

  public int getLength() {
    return length;
  }

  public byte[] toBytes() {
    return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
  }

  private int reserveBytes(int count) {
    int offset = length;
    length += count;
    if (length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(length, 2 * buffer.length));
    }
    return offset;
  }

  private static void requireUnsigned(int value, int bitCount) {
    if (value >>> bitCount != 0) {
      throw new IllegalArgumentException("value " + value + " does not fit in uint" + bitCount);
    }
  }
}
