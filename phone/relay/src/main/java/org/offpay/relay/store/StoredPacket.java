package org.offpay.relay.store;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * A packet and its routing state.
 *
 * @param header unauthenticated; only {@code digest} identifies the packet
 * @param peerId the peer whose quota the packet counts against, or null for the wallet's own packet
 * @param storedAtMillis device time of arrival or, for an own packet, of the last budget renewal
 * @param copyBudget how many phones this copy may still spread to, this one included
 */
public record StoredPacket(
    byte[] bytes,
    PacketDigest digest,
    PacketHeader header,
    @Nullable String peerId,
    long storedAtMillis,
    int copyBudget)
    implements RelayRecord {
  static final int TYPE = 1;

  /** Returns null if {@code bytes} has the wrong length or version. */
  public static @Nullable StoredPacket tryCreate(
      byte[] bytes, @Nullable String peerId, long storedAtMillis, int copyBudget) {
    PacketHeader header = PacketHeader.tryParse(bytes);
    return header == null
        ? null
        : new StoredPacket(
            bytes, PacketDigest.compute(bytes), header, peerId, storedAtMillis, copyBudget);
  }

  public boolean isOwn() {
    return peerId == null;
  }

  public StoredPacket withCopyBudget(int newCopyBudget, long newStoredAtMillis) {
    return new StoredPacket(bytes, digest, header, peerId, newStoredAtMillis, newCopyBudget);
  }

  @Override
  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter().writeUint8(TYPE).writeSizedBytes(bytes).writeBoolean(isOwn());
    if (peerId != null) {
      writer.writeText(peerId);
    }
    return writer.writeInt64(storedAtMillis).writeUint8(copyBudget).toBytes();
  }

  static StoredPacket readFields(ByteReader reader) {
    StoredPacket packet =
        tryCreate(
            reader.readSizedBytes(),
            reader.readBoolean() ? null : reader.readText(),
            reader.readInt64(),
            reader.readUint8());
    if (packet == null) {
      throw new MalformedMessageException("stored packet has an unsupported length or version");
    }
    return packet;
  }
}
