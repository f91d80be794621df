package org.offpay.protocol;

import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteText;

/** The SHA-256 of a payment's body. It excludes the signature, because ECDSA is malleable. */
public final class PaymentId extends VerdictSubject {
  public PaymentId(byte[] bytes) {
    super("payment id", bytes);
  }

  /** Returns the id of the encoded payment that starts at {@code offset} in {@code source}. */
  public static PaymentId compute(byte[] source, int offset) {
    return new PaymentId(Sha256.computeDigest(source, offset, PaymentLayout.BODY_LENGTH));
  }

  /** Parses the hexadecimal digits that {@link #toString} returns. */
  public static PaymentId parse(String text) {
    return new PaymentId(ByteText.decodeHex("payment id", text));
  }
}
