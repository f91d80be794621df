package org.offpay.protocol.crypto;

/** A thread-safe private key for Ed25519 or ECDSA P-256, possibly held in secure hardware. */
public interface SigningKey {
  /** Returns 32 bytes for Ed25519, or an uncompressed SEC 1 point of 65 bytes for P-256. */
  byte[] getPublicKey();

  /** Returns a 64-byte signature. For P-256 it is r and s, over the SHA-256 of {@code message}. */
  byte[] sign(byte[] message);

  /** Signs with a P-256 key, and computes the hint from the finished signature. */
  default SignatureWithHint signWithHint(byte[] message) {
    byte[] signature = sign(message);
    return new SignatureWithHint(signature, ParityHint.compute(getPublicKey(), message, signature));
  }
}
