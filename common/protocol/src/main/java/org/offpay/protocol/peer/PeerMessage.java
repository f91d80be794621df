package org.offpay.protocol.peer;

import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.MalformedMessageException;

/** A message from one phone to another. It starts with the version and a type byte. */
public sealed interface PeerMessage
    permits PaymentRequest, PaymentReply, Acknowledgement, RelayBundle, StallCode {
  byte[] encode();

  /** Decodes a message of any type without verifying it. */
  static PeerMessage decode(byte[] encoded) {
    return ByteReader.parseMessage("message", encoded, PeerMessage::readFrom);
  }

  /** Returns this message as {@code type}, or fails with an error that names both types. */
  default <T extends PeerMessage> T requireType(Class<T> type) {
    if (!type.isInstance(this)) {
      throw new MalformedMessageException(
          "message has type " + getClass().getSimpleName() + ", expected " + type.getSimpleName());
    }
    return type.cast(this);
  }

  static PeerMessage readFrom(ByteReader reader) {
    int type = reader.requireVersion(Protocol.VERSION).readUint8();
    return switch (type) {
      case PaymentRequest.TYPE -> PaymentRequest.readFields(reader);
      case PaymentReply.HPKE_TYPE, PaymentReply.TICKET_TYPE ->
          PaymentReply.readFields(type, reader);
      case Acknowledgement.TYPE -> Acknowledgement.readFields(reader);
      case RelayBundle.TYPE -> RelayBundle.readFields(reader);
      case StallCode.TYPE -> StallCode.readFields(reader);
      default -> throw new MalformedMessageException("message has unknown type " + type);
    };
  }
}
