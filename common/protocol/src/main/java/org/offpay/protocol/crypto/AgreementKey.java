package org.offpay.protocol.crypto;

import org.jspecify.annotations.Nullable;

/** A thread-safe X25519 private key. */
public interface AgreementKey {
  /** Returns the 32-byte public key. */
  byte[] getPublicKey();

  /** Returns X25519 with the 32-byte {@code peerPublicKey}, or null if the result is all zero. */
  byte @Nullable [] computeSharedSecret(byte[] peerPublicKey);
}
