package org.offpay.protocol.sync;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A wallet's money, read after the packets of its request were decided.
 *
 * @param isLowerBound whether it may lack credits that an unreachable shard holds
 */
public record SyncBalance(
    long bankTimeMillis, long balance, long escrow, long requestSequence, boolean isLowerBound) {
  static final int LENGTH = 4 * Long.BYTES + 1;

  static SyncBalance readFrom(ByteReader reader) {
    return new SyncBalance(
        reader.readInt64(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readBoolean());
  }

  byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeInt64(bankTimeMillis)
        .writeInt64(balance)
        .writeInt64(escrow)
        .writeInt64(requestSequence)
        .writeBoolean(isLowerBound)
        .toBytes();
  }
}
