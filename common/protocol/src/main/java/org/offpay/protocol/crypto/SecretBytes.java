package org.offpay.protocol.crypto;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** 32 secret bytes: a private key, a MAC key or a seed. {@link #toString} hides them. */
public final class SecretBytes {
  public static final int LENGTH = 32;

  private final byte[] bytes;

  public SecretBytes(byte[] bytes) {
    if (bytes.length != LENGTH) {
      throw new IllegalArgumentException(
          "secret must be " + LENGTH + " bytes, got " + bytes.length);
    }
    this.bytes = bytes.clone();
  }

  /** Draws a secret from {@code random}, which is a {@code SecureRandom} outside simulations. */
  public static SecretBytes generate(Random random) {
    byte[] bytes = new byte[LENGTH];
    random.nextBytes(bytes);
    return new SecretBytes(bytes);
  }

  /** Returns a copy of the secret. */
  public byte[] exposeBytes() {
    return bytes.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SecretBytes secret && MessageDigest.isEqual(bytes, secret.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(Sha256.computeDigest(bytes));
  }

  @Override
  public String toString() {
    return "SecretBytes[redacted]";
  }
}
