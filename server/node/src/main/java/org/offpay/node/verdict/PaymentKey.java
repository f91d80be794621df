package org.offpay.node.verdict;

import java.security.SecureRandom;
import java.util.Arrays;
import org.offpay.ledger.api.BigEndian;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.crypto.Sha256;

/**
 * A keyed 128-bit hash of a payment together with its payer's signature. Equal keys prove that a
 * signature has been verified before. The hash key is secret and differs in each process, so nobody
 * can search for collisions or crowd one part of a table.
 */
record PaymentKey(long high, long low) {
  /** With the payment and the padding, this many bytes fill four blocks of SHA-256. */
  private static final int SECRET_LENGTH = 11;

  private static final byte[] SECRET = generateSecret();

  /** Computes keys on one thread. */
  static final class Hasher {
    private final byte[] input = Arrays.copyOf(SECRET, SECRET_LENGTH + PaymentLayout.SIGNED_LENGTH);

    /** Hashes the signed payment at {@code offset}. */
    PaymentKey computeKey(byte[] source, int offset) {
      System.arraycopy(source, offset, input, SECRET_LENGTH, PaymentLayout.SIGNED_LENGTH);
      byte[] digest = Sha256.computeDigest(input);
      return new PaymentKey(BigEndian.getLong(digest, 0), BigEndian.getLong(digest, Long.BYTES));
    }
  }

  private static byte[] generateSecret() {
    byte[] secret = new byte[SECRET_LENGTH];
    new SecureRandom().nextBytes(secret);
    return secret;
  }
}
