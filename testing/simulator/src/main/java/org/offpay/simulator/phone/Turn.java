package org.offpay.simulator.phone;

import java.util.List;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.relay.link.Fragmenter;

/** Everything that one phone of an encounter sends before it listens again. */
public record Turn(Kind kind, List<byte[]> frames) {
  /** How the receiver takes the frames. */
  public enum Kind {
    /** One frame with the seller's request, which is a QR code and not on the air. */
    REQUEST(1),
    /** The payer's app was killed, and the seller shows her request again. */
    RETRY(2),
    SALE_FRAMES(3),
    RELAY_FRAMES(4),
    /** The only kind that gets no answer. */
    FINAL_RELAY_FRAMES(5);

    private final int code;

    Kind(int code) {
      this.code = code;
    }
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

  /** Returns the bytes on the air, with the attribute protocol's headers. */
  int countRadioBytes() {
    return kind == Kind.REQUEST
        ? 0
        : frames.stream().mapToInt(frame -> frame.length + Fragmenter.FRAME_OVERHEAD).sum();
  }
}
