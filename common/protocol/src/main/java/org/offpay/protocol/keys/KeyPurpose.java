package org.offpay.protocol.keys;

import org.offpay.protocol.encoding.ByteReader;

/** What an online key is for. Each purpose has its own key ids. */
public enum KeyPurpose {
  /** Ed25519: verdicts, allowances and payee certificates. */
  SIGNING(1),
  /** X25519: packets. */
  SEALING(2);

  private final int code;

  KeyPurpose(int code) {
    this.code = code;
  }

  static KeyPurpose readFrom(ByteReader reader) {
    return reader.readCode("key purpose", values(), KeyPurpose::getCode);
  }

  int getCode() {
    return code;
  }
}
