package org.offpay.protocol;

import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.FixedBytes;

/** What a verdict is about: a payment, or only the bytes of one packet. */
public abstract sealed class VerdictSubject extends FixedBytes permits PaymentId, PacketDigest {
  public static final int LENGTH = Sha256.LENGTH;

  VerdictSubject(String name, byte[] bytes) {
    super(name, LENGTH, bytes);
  }
}
