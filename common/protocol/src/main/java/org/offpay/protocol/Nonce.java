package org.offpay.protocol;

import java.util.Random;
import org.offpay.protocol.encoding.FixedBytes;

/** The payer's randomness in a payment, which keeps relays from guessing a body by its id. */
public final class Nonce extends FixedBytes {
  public static final int LENGTH = 16;

  public Nonce(byte[] bytes) {
    super("nonce", LENGTH, bytes);
  }

  public static Nonce generate(Random random) {
    return new Nonce(generateBytes(random, LENGTH));
  }
}
