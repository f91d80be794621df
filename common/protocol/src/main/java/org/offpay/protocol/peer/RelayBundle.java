package org.offpay.protocol.peer;

import java.util.List;
import java.util.function.Function;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;

/**
 * Packets and verdicts that one phone hands to another in one direction, as in a QR code, with the
 * key statements needed to verify the verdicts. Each item stands alone, so any subset is a bundle.
 */
public record RelayBundle(
    List<byte[]> packets,
    List<Verdict> verdicts,
    List<KeyCertificate> certificates,
    List<KeyRevocation> revocations)
    implements PeerMessage {
  /** The most items in each list. */
  public static final int MAX_ITEM_COUNT = 1024;

  static final int TYPE = 4;

  public RelayBundle {
    for (List<?> items : List.of(packets, verdicts, certificates, revocations)) {
      Protocol.requireRange("bundle item count", items.size(), 0, MAX_ITEM_COUNT);
    }
    for (byte[] packet : packets) {
      Protocol.requireRange(
          "packet length", packet.length, PacketHeader.PACKET_LENGTH, PacketHeader.PACKET_LENGTH);
    }
  }

  static RelayBundle readFields(ByteReader reader) {
    return new RelayBundle(
        reader.readList(MAX_ITEM_COUNT, item -> item.readBytes(PacketHeader.PACKET_LENGTH)),
        reader.readList(MAX_ITEM_COUNT, Verdict::readFrom),
        reader.readList(MAX_ITEM_COUNT, KeyCertificate::readFrom),
        reader.readList(MAX_ITEM_COUNT, KeyRevocation::readFrom));
  }

  @Override
  public byte[] encode() {
    return new ByteWriter()
        .writeUint8(Protocol.VERSION)
        .writeUint8(TYPE)
        .writeList(packets, Function.identity())
        .writeList(verdicts, Verdict::encode)
        .writeList(certificates, KeyCertificate::encode)
        .writeList(revocations, KeyRevocation::encode)
        .toBytes();
  }
}
