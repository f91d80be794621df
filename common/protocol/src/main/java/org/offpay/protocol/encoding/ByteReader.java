package org.offpay.protocol.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** Reads big-endian fields. Every failure is a {@link MalformedMessageException}. */
public final class ByteReader {
  private final String name;
  private final byte[] source;
  private int position;

  private ByteReader(String name, byte[] source) {
    this.name = name;
    this.source = source;
  }

  /** Parses all of {@code source}; {@code name} identifies the message in an error. */
  public static <T> T parseMessage(String name, byte[] source, Function<ByteReader, T> parser) {
    ByteReader reader = new ByteReader(name, source);
    T value = parser.apply(reader);
    if (reader.position != source.length) {
      throw new MalformedMessageException(
          name + " has " + (source.length - reader.position) + " trailing bytes");
    }
    return value;
  }

  /** Reads a version byte and refuses any value but {@code expected}. */
  public ByteReader requireVersion(int expected) {
    int version = readUint8();
    if (version != expected) {
      throw new MalformedMessageException(
          name + " has unsupported version " + version + ", expected " + expected);
    }
    return this;
  }

  public int readUint8() {
    return source[consumeBytes(1)] & 0xff;
  }

  public boolean readBoolean() {
    int value = readUint8();
    if (value > 1) {
      throw new MalformedMessageException(name + " has invalid boolean " + value);
    }
    return value == 1;
  }

  /** Reads a uint8 and returns the one of {@code constants} that has this code. */
  public <T> T readCode(String field, T[] constants, ToLongFunction<T> getCode) {
    int code = readUint8();
    for (T constant : constants) {
      if (getCode.applyAsLong(constant) == code) {
        return constant;
      }
    }
    throw new MalformedMessageException(name + " has unknown " + field + " " + code);
  }

  public int readUint16() {
    return (readUint8() << 8) | readUint8();
  }

  public int readInt32() {
    return Pack.bigEndianToInt(source, consumeBytes(4));
  }

  public long readInt64() {
    return Pack.bigEndianToLong(source, consumeBytes(8));
  }

  public byte[] readBytes(int count) {
    int offset = consumeBytes(count);
    return Arrays.copyOfRange(source, offset, offset + count);
  }

  /** Reads a uint16 length, then that many bytes. */
  public byte[] readSizedBytes() {
    return readBytes(readUint16());
  }

  /** Reads a uint16 byte length, then well-formed UTF-8. */
  public String readText() {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(readSizedBytes())).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedMessageException(name + " has text that is not UTF-8", e);
    }
  }

  /** Reads a uint16 count of at most {@code maxCount}, then that many items. */
  public <T> List<T> readList(int maxCount, Function<ByteReader, T> parser) {
    int count = readUint16();
    if (count > maxCount) {
      throw new MalformedMessageException(
          name + " has " + count + " items, the limit is " + maxCount);
    }
    List<T> items = new ArrayList<>(Math.min(count, source.length - position));
    for (int index = 0; index < count; index++) {
      items.add(parser.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  /** Reads a boolean, then an item if that is true. */
  public <T> @Nullable T readOptional(Function<ByteReader, T> parser) {
    return readBoolean() ? parser.apply(this) : null;
  }

  private int consumeBytes(int count) {
    if (count < 0) {
      throw new MalformedMessageException(name + " has the negative length " + count);
    }
    if (count > source.length - position) {
      throw new MalformedMessageException(
          name
              + " is truncated: "
              + source.length
              + " bytes, expected at least "
              + (position + count));
    }
    position += count;
    return position - count;
  }
}
