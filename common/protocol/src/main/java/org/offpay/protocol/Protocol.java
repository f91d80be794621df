package org.offpay.protocol;

import java.util.function.Function;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/** The version of the wire formats, and the range checks that they share. */
public final class Protocol {
  /** The first byte of every message. */
  public static final int VERSION = 1;

  private Protocol() {}

  /** Returns a writer that holds the version byte. */
  public static ByteWriter startMessage(int expectedLength) {
    return new ByteWriter(expectedLength).writeUint8(VERSION);
  }

  /** Refuses a {@code value} of {@code field} outside [{@code min}, {@code max}]. */
  public static void requireRange(String field, long value, long min, long max) {
    requireRange(field, value, min, max, MalformedMessageException::new);
  }

  /** As the overload without {@code createError}, which makes the exception from its message. */
  public static void requireRange(
      String field,
      long value,
      long min,
      long max,
      Function<String, RuntimeException> createError) {
    if (value < min) {
      throw createError.apply(field + " must be at least " + min + ", got " + value);
    }
    if (value > max) {
      throw createError.apply(field + " must be at most " + max + ", got " + value);
    }
  }

  /** Refuses a {@code value} of {@code field} that is zero or negative. */
  public static void requirePositive(String field, long value) {
    requireRange(field, value, 1, Long.MAX_VALUE);
  }
}
