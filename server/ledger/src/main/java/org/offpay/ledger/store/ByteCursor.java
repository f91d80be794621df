package org.offpay.ledger.store;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** A position in a byte array, for stored formats with unsigned LEB128 varints. Not thread-safe. */
public final class ByteCursor {
  public static final int MAX_VARINT_LENGTH = 10;

  private static final int VARINT_BITS = 7;
  private static final int VARINT_MASK = (1 << VARINT_BITS) - 1;

  private byte[] bytes;
  private int position;

  public ByteCursor(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  /** Returns the array, which {@link #reserveBytes} may replace. */
  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public boolean hasRemaining() {
    return position < bytes.length;
  }

  /** Returns a copy of the bytes before the position. */
  public byte[] copyWrittenBytes() {
    return Arrays.copyOf(bytes, position);
  }

  /** Grows the array if fewer than {@code byteCount} bytes follow the position. */
  public void reserveBytes(int byteCount) {
    if (bytes.length - position < byteCount) {
      bytes = ByteArrays.grow(bytes, position + byteCount);
    }
  }

  public void writeByte(byte value) {
    bytes[position++] = value;
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, bytes, position, length);
    position += length;
  }

  public void writeVarint(long value) {
    long remaining = value;
    for (; remaining >>> VARINT_BITS != 0; remaining >>>= VARINT_BITS) {
      writeByte((byte) (remaining | ~VARINT_MASK));
    }
    writeByte((byte) remaining);
  }

  public byte readByte() {
    return bytes[position++];
  }

  public void readBytes(byte[] target, int offset, int length) {
    System.arraycopy(bytes, position, target, offset, length);
    position += length;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += VARINT_BITS) {
      byte part = readByte();
      value |= (long) (part & VARINT_MASK) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }
}
