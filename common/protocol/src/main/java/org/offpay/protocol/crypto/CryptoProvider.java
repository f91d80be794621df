package org.offpay.protocol.crypto;

import javax.crypto.Cipher;

/**
 * The public-key primitives and AES-GCM. Implementations are thread-safe and agree on every input:
 * a payee must never accept a signature that the bank refuses. Verification never throws on bad
 * input.
 */
public interface CryptoProvider {
  /** Imports an RFC 8032 private key. */
  SigningKey importEd25519Key(SecretBytes seed);

  /** Imports a big-endian P-256 scalar in [1, n). */
  SigningKey importP256Key(SecretBytes scalar);

  /** Imports an RFC 7748 private key, which need not be clamped. */
  AgreementKey importX25519Key(SecretBytes privateKey);

  /** Returns a new instance of AES-GCM, by default the platform's. */
  default Cipher createAesGcmCipher() {
    return AesGcm.createCipher();
  }

  boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature);

  /**
   * Verifies ECDSA with SHA-256. {@code publicKey} must be a point on the curve in uncompressed
   * form (prefix 4), and {@code signature} must be r and s in [1, n). A high s is valid.
   */
  boolean verifyP256(byte[] publicKey, byte[] message, byte[] signature);
}
