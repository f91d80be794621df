package org.offpay.api.wallet;

import java.util.Random;
import org.offpay.protocol.encoding.FixedBytes;

/** The random idempotency key of one refund. It is valid for every key and device of a wallet. */
public final class RefundId extends FixedBytes {
  public static final int LENGTH = 16;

  public RefundId(byte[] bytes) {
    super("refund id", LENGTH, bytes);
  }

  public static RefundId generate(Random random) {
    return new RefundId(generateBytes(random, LENGTH));
  }
}
