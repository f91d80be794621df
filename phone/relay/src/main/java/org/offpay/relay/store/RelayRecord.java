package org.offpay.relay.store;

import org.offpay.protocol.DenyList;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;

/** One change to a relay's state. Replaying the records in order restores the state. */
public sealed interface RelayRecord
    permits StoredPacket,
        StoredVerdict,
        RelayRecord.Keys,
        RelayRecord.PacketRemoval,
        RelayRecord.StoredDenyList {
  byte[] encode();

  static RelayRecord decode(byte[] encoded) {
    return ByteReader.parseMessage("relay record", encoded, RelayRecord::readFrom);
  }

  private static RelayRecord readFrom(ByteReader reader) {
    int type = reader.readUint8();
    return switch (type) {
      case StoredPacket.TYPE -> StoredPacket.readFields(reader);
      case StoredVerdict.TYPE -> StoredVerdict.readFields(reader);
      case Keys.TYPE -> new Keys(BankKeys.readTrusted(reader));
      case PacketRemoval.TYPE ->
          new PacketRemoval(new PacketDigest(reader.readBytes(PacketDigest.LENGTH)));
      case StoredDenyList.TYPE -> new StoredDenyList(DenyList.readFrom(reader), reader.readInt64());
      default -> throw new MalformedMessageException("relay record has unknown type " + type);
    };
  }

  /** The verified key set. */
  record Keys(BankKeys keys) implements RelayRecord {
    private static final int TYPE = 3;

    @Override
    public byte[] encode() {
      return new ByteWriter().writeUint8(TYPE).writeBytes(keys.encode()).toBytes();
    }
  }

  /** The wallet withdrew a packet. Verdicts and expiry remove packets without such a record. */
  record PacketRemoval(PacketDigest digest) implements RelayRecord {
    private static final int TYPE = 4;

    @Override
    public byte[] encode() {
      return new ByteWriter().writeUint8(TYPE).writeBytes(digest).toBytes();
    }
  }

  /** The verified deny list, which replaces any earlier one. */
  record StoredDenyList(DenyList list, long storedAtMillis) implements RelayRecord {
    private static final int TYPE = 20;

    @Override
    public byte[] encode() {
      return new ByteWriter()
          .writeUint8(TYPE)
          .writeBytes(list.encode())
          .writeInt64(storedAtMillis)
          .toBytes();
    }
  }
}
