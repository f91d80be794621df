package org.offpay.simulator.phone;

import java.util.List;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.relay.link.Fragmenter;

/** Everything that one phone of an encounter sends before it listens again. */
public record Turn(Kind kind, List<byte[]> frames) {
  /** The first three have one frame, which is a whole payment message. */
  public enum Kind {
    REQUEST(1),
    REPLY(2),
    ACKNOWLEDGEMENT(3),
    /** The payer's app was killed, and the seller shows her request again. */
    RETRY(4),
    RELAY_FRAMES(5),
    /** The only kind that gets no answer. */
    FINAL_RELAY_FRAMES(6);

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  static Turn ofMessage(Kind kind, PeerMessage message) {
    return new Turn(kind, List.of(message.encode()));
  }

  public static Turn decode(byte[] encoded) {
    return ByteReader.parseMessage(
        "turn",
        encoded,
        reader ->
            new Turn(
                reader.readCode("kind", Kind.values(), kind -> kind.code),
                reader.readList(Character.MAX_VALUE, ByteReader::readSizedBytes)));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeUint8(kind.code).writeUint16(frames.size());
    frames.forEach(writer::writeSizedBytes);
    return writer.toBytes();
  }

  public boolean isFinal() {
    return kind == Kind.FINAL_RELAY_FRAMES;
  }

  <T extends PeerMessage> T decodeMessage(Class<T> type) {
    return ByteReader.parseMessage("payment message", frames.get(0), PeerMessage::readFrom)
        .requireType(type);
  }

  /** Returns the bytes on a link with {@code mtu}, frame overhead included. */
  int countRadioBytes(int mtu) {
    int payloadLength = mtu - Fragmenter.FRAME_OVERHEAD;
    int byteCount = 0;
    for (byte[] frame : frames) {
      byteCount +=
          frame.length
              + (frame.length + payloadLength - 1) / payloadLength * Fragmenter.FRAME_OVERHEAD;
    }
    return byteCount;
  }
}
