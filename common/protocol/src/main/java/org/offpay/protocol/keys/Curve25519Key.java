package org.offpay.protocol.keys;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.FixedBytes;

/** An Ed25519 or X25519 public key. */
public final class Curve25519Key extends FixedBytes {
  public static final int LENGTH = 32;

  public Curve25519Key(byte[] bytes) {
    super("public key", LENGTH, bytes);
  }

  public static Curve25519Key readFrom(ByteReader reader) {
    return new Curve25519Key(reader.readBytes(LENGTH));
  }
}
