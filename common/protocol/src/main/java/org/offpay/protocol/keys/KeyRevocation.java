package org.offpay.protocol.keys;

import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.encoding.ByteReader;

/** The root key's permanent statement that an online key is no longer trusted. */
public record KeyRevocation(KeyPurpose purpose, int keyId, Signature signature) {
  public static final int LENGTH = 68;

  public static KeyRevocation decode(byte[] encoded) {
    return ByteReader.parseMessage("key revocation", encoded, KeyRevocation::readFrom);
  }

  public static KeyRevocation readFrom(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return new KeyRevocation(
        KeyPurpose.readFrom(reader), reader.readUint16(), Signature.readFrom(reader));
  }

  public byte[] encode() {
    return signature.appendTo(encodeBody(purpose, keyId));
  }

  static byte[] encodeBody(KeyPurpose purpose, int keyId) {
    return Protocol.startMessage(LENGTH - Signature.LENGTH)
        .writeUint8(purpose.getCode())
        .writeUint16(keyId)
        .toBytes();
  }
}
