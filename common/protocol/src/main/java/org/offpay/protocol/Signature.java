package org.offpay.protocol;

import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.FixedBytes;

/** An Ed25519 signature, or the r and s of an ECDSA P-256 signature. */
public final class Signature extends FixedBytes {
  public static final int LENGTH = 64;

  public Signature(byte[] bytes) {
    super("signature", LENGTH, bytes);
  }

  /** Signs {@code body} under {@code domain} and {@code bankId}. */
  public static Signature create(SigningKey key, Domain domain, BankId bankId, byte[] body) {
    return new Signature(key.sign(domain.bindMessage(bankId, body)));
  }

  public static Signature readFrom(ByteReader reader) {
    return new Signature(reader.readBytes(LENGTH));
  }

  /** Returns {@code body} followed by this signature. */
  public byte[] appendTo(byte[] body) {
    return new ByteWriter(body.length + LENGTH).writeBytes(body).writeBytes(this).toBytes();
  }
}
