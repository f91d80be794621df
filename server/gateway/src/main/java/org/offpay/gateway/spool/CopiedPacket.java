package org.offpay.gateway.spool;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A packet in a spool or on a node. Its record holds {@code min_received_at_millis:i64 packet}.
 *
 * @param minReceivedAtMillis a lower bound of when its gateway received the packet, in its shard's
 *     confirmed time, or 0
 */
@SuppressWarnings("ArrayRecordComponent")
public record CopiedPacket(long minReceivedAtMillis, byte[] packet) {
  /** A record's length has 16 bits. */
  static final int MAX_PACKET_BYTES = Character.MAX_VALUE - Long.BYTES;

  static CopiedPacket decode(byte[] record) {
    return new CopiedPacket(
        ByteBuffer.wrap(record).getLong(), Arrays.copyOfRange(record, Long.BYTES, record.length));
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + packet.length)
        .putLong(minReceivedAtMillis)
        .put(packet)
        .array();
  }
}
