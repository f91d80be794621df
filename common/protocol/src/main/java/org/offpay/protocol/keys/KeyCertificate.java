package org.offpay.protocol.keys;

import org.offpay.protocol.Allowance;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.encoding.ByteReader;

/**
 * The root key's statement that an online key is the bank's.
 *
 * @param notBeforeMillis when the key replaces its predecessor for new messages
 * @param notAfterMillis the latest upload deadline of an allowance that may rely on the key
 */
public record KeyCertificate(
    KeyPurpose purpose,
    int keyId,
    Curve25519Key publicKey,
    long notBeforeMillis,
    long notAfterMillis,
    Signature signature) {
  public static final int LENGTH = 116;

  public static KeyCertificate decode(byte[] encoded) {
    return ByteReader.parseMessage("key certificate", encoded, KeyCertificate::readFrom);
  }

  public static KeyCertificate readFrom(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return new KeyCertificate(
        KeyPurpose.readFrom(reader),
        reader.readUint16(),
        Curve25519Key.readFrom(reader),
        reader.readInt64(),
        reader.readInt64(),
        Signature.readFrom(reader));
  }

  /** Returns whether the key is certified until the upload deadline of {@code allowance}. */
  public boolean coversAllowance(Allowance allowance) {
    return allowance.uploadDeadlineMillis() <= notAfterMillis;
  }

  public byte[] encode() {
    return signature.appendTo(encodeBody());
  }

  byte[] encodeBody() {
    return encodeBody(purpose, keyId, publicKey, notBeforeMillis, notAfterMillis);
  }

  static byte[] encodeBody(
      KeyPurpose purpose,
      int keyId,
      Curve25519Key publicKey,
      long notBeforeMillis,
      long notAfterMillis) {
    return Protocol.startMessage(LENGTH - Signature.LENGTH)
        .writeUint8(purpose.getCode())
        .writeUint16(keyId)
        .writeBytes(publicKey)
        .writeInt64(notBeforeMillis)
        .writeInt64(notAfterMillis)
        .toBytes();
  }
}
