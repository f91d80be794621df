package org.offpay.gateway.spool;

import java.util.ArrayList;
import java.util.List;

/** A sealed packet with its digest, which is computed once. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyedPacket(PacketKey key, byte[] bytes) {
  public static List<KeyedPacket> computeKeys(List<byte[]> packets) {
    List<KeyedPacket> keyedPackets = new ArrayList<>(packets.size());
    for (byte[] packet : packets) {
      keyedPackets.add(new KeyedPacket(PacketKey.compute(packet), packet));
    }
    return keyedPackets;
  }

  static List<byte[]> listBytes(List<KeyedPacket> packets) {
    return packets.stream().map(KeyedPacket::bytes).toList();
  }

  int getRecordBytes() {
    return SpoolCodec.RECORD_HEADER_BYTES + bytes.length;
  }
}
