package org.offpay.ledger.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Accesses integers in byte arrays on hot paths, where a {@code ByteBuffer} would be allocated. */
public final class BigEndian {
  private static final VarHandle LONG_FIELD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG_FIELD.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONG_FIELD.set(bytes, offset, value);
  }
}
