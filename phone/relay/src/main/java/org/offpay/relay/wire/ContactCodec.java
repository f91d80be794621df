package org.offpay.relay.wire;

import java.util.Arrays;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.relay.wire.ContactMessage.Certificate;
import org.offpay.relay.wire.ContactMessage.EndOfTurn;
import org.offpay.relay.wire.ContactMessage.Hello;
import org.offpay.relay.wire.ContactMessage.Ids;
import org.offpay.relay.wire.ContactMessage.PacketCopy;
import org.offpay.relay.wire.ContactMessage.Revocation;
import org.offpay.relay.wire.ContactMessage.Symbols;
import org.offpay.relay.wire.ContactMessage.VerdictCopy;

/** The canonical encoding of a {@link ContactMessage}: a type byte, then its fields. */
public final class ContactCodec {
  private static final int VERSION = 1;
  private static final int HELLO = 1;
  private static final int CERTIFICATE = 2;
  private static final int REVOCATION = 3;
  private static final int SYMBOLS = 4;
  private static final int IDS = 5;
  private static final int PACKET = 6;
  private static final int VERDICT = 7;
  private static final int END_OF_TURN = 8;
  private static final int DENY_LIST_REQUEST = 20;
  private static final int DENY_LIST = 21;

  private ContactCodec() {}

  public static byte[] encodeMessage(ContactMessage message) {
    ByteWriter writer = new ByteWriter();
    if (message instanceof Hello hello) {
      writeHello(writer.writeUint8(HELLO), hello);
    } else if (message instanceof Certificate statement) {
      writer.writeUint8(CERTIFICATE).writeBytes(statement.certificate().encode());
    } else if (message instanceof Revocation statement) {
      writer.writeUint8(REVOCATION).writeBytes(statement.revocation().encode());
    } else if (message instanceof Symbols symbols) {
      writeIds(writer.writeUint8(SYMBOLS), symbols.sketch().idSums());
      Arrays.stream(symbols.sketch().checksums()).forEach(writer::writeInt32);
    } else if (message instanceof Ids ids) {
      writeIds(writer.writeUint8(IDS).writeBoolean(ids.isDifference()), ids.ids());
    } else if (message instanceof PacketCopy copy) {
      writer.writeUint8(PACKET).writeUint8(copy.copyBudget()).writeBytes(copy.packet());
    } else if (message instanceof VerdictCopy copy) {
      writer.writeUint8(VERDICT).writeUint16(copy.ageMinutes()).writeBytes(copy.verdict().encode());
    } else if (message instanceof ContactMessage.DenyListRequest) {
      writer.writeUint8(DENY_LIST_REQUEST);
    } else if (message instanceof ContactMessage.DenyListCopy copy) {
      writer.writeUint8(DENY_LIST).writeBytes(copy.list().encode());
    } else {
      writer.writeUint8(END_OF_TURN).writeBoolean(((EndOfTurn) message).hasMore());
    }
    return writer.toBytes();
  }

  public static ContactMessage decodeMessage(byte[] encoded) {
    return ByteReader.parseMessage("contact message", encoded, ContactCodec::readMessage);
  }

  private static ContactMessage readMessage(ByteReader reader) {
    int type = reader.readUint8();
    return switch (type) {
      case HELLO -> readHello(reader.requireVersion(VERSION));
      case CERTIFICATE -> new Certificate(KeyCertificate.readFrom(reader));
      case REVOCATION -> new Revocation(KeyRevocation.readFrom(reader));
      case SYMBOLS -> new Symbols(readSketch(reader));
      case IDS -> new Ids(reader.readBoolean(), readIds(reader));
      case PACKET ->
          new PacketCopy(reader.readUint8(), reader.readBytes(PacketHeader.PACKET_LENGTH));
      case VERDICT -> new VerdictCopy(reader.readUint16(), Verdict.readFrom(reader));
      case DENY_LIST_REQUEST -> new ContactMessage.DenyListRequest();
      case DENY_LIST -> new ContactMessage.DenyListCopy(DenyList.readFrom(reader));
      case END_OF_TURN -> new EndOfTurn(reader.readBoolean());
      default -> throw new MalformedMessageException("contact message has unknown type " + type);
    };
  }

  private static void writeHello(ByteWriter writer, Hello hello) {
    writer
        .writeUint8(VERSION)
        .writeInt32(hello.bankTag())
        .writeInt32(hello.keysChecksum())
        .writeInt64(hello.salt())
        .writeUint8(hello.coverageScore())
        .writeUint16(hello.acceptedPacketCount())
        .writeUint16(hello.itemCount());
    writeIds(writer, hello.sampleIds());
  }

  private static Hello readHello(ByteReader reader) {
    return new Hello(
        reader.readInt32(),
        reader.readInt32(),
        reader.readInt64(),
        reader.readUint8(),
        reader.readUint16(),
        reader.readUint16(),
        readIds(reader));
  }

  private static Sketch readSketch(ByteReader reader) {
    long[] idSums = readIds(reader);
    int[] checksums = new int[idSums.length];
    Arrays.setAll(checksums, index -> reader.readInt32());
    return new Sketch(idSums, checksums);
  }

  private static void writeIds(ByteWriter writer, long[] ids) {
    writer.writeUint16(ids.length);
    for (long id : ids) {
      writer.writeInt64(id);
    }
  }

  private static long[] readIds(ByteReader reader) {
    int idCount = reader.readUint16();
    Protocol.requireRange("id count", idCount, 0, ContactMessage.MAX_CHUNK_LENGTH);
    long[] ids = new long[idCount];
    Arrays.setAll(ids, index -> reader.readInt64());
    return ids;
  }
}
