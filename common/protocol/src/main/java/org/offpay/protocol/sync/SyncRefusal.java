package org.offpay.protocol.sync;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * Why a {@link SyncSection} is not fully answered.
 *
 * @param bankTimeMillis 0 unless the reason is {@code REQUEST_EXPIRED}
 */
public record SyncRefusal(Reason reason, long bankTimeMillis) {
  static final int LENGTH = 1 + Long.BYTES;

  /** Each has the name of its error code in the JSON APIs. */
  public enum Reason {
    UNAUTHENTICATED(1),
    REQUEST_EXPIRED(2),
    OVERLOADED(3),
    UNAVAILABLE(4),
    /** The answer would be longer than the request's datagram. */
    REQUEST_TOO_LARGE(5),
    INVALID_REQUEST(6);

    private final int code;

    Reason(int code) {
      this.code = code;
    }
  }

  static SyncRefusal readFrom(ByteReader reader) {
    return new SyncRefusal(
        reader.readCode("refusal", Reason.values(), reason -> reason.code), reader.readInt64());
  }

  byte[] encode() {
    return new ByteWriter(LENGTH).writeUint8(reason.code).writeInt64(bankTimeMillis).toBytes();
  }
}
