package org.offpay.protocol.ticket;

import java.util.Random;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.encoding.FixedBytes;

/** The random AES-GCM nonce of a packet. A copied wallet can use one ticket for two payments. */
public final class TicketNonce extends FixedBytes {
  public static final int LENGTH = AesGcm.NONCE_LENGTH;

  public TicketNonce(byte[] bytes) {
    super("ticket nonce", LENGTH, bytes);
  }

  public static TicketNonce generate(Random random) {
    return new TicketNonce(generateBytes(random, LENGTH));
  }
}
