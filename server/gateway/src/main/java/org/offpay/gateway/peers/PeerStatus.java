package org.offpay.gateway.peers;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A gateway's answer to a probe.
 *
 * @param serviceMillis the recent mean time to answer an upload, or {@link #UNKNOWN}
 * @param avoidedMask the bits of the peers that this gateway itself finds down or busy
 */
record PeerStatus(int gatewayId, Condition condition, int serviceMillis, long avoidedMask) {
  static final int UNKNOWN = -1;

  /** Zeros, which no sync request starts with, and longer than a status. */
  static final int PROBE_LENGTH = 32;

  byte[] encode() {
    return new ByteWriter()
        .writeInt32(gatewayId)
        .writeUint8(condition.getCode())
        .writeInt32(serviceMillis)
        .writeInt64(avoidedMask)
        .toBytes();
  }

  static PeerStatus decode(byte[] encoded) {
    return ByteReader.parseMessage(
        "peer status",
        encoded,
        reader ->
            new PeerStatus(
                reader.readInt32(),
                reader.readCode("condition", Condition.values(), Condition::getCode),
                reader.readInt32(),
                reader.readInt64()));
  }
}
