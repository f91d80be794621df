package org.offpay.protocol.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.bouncycastle.util.Arrays.concatenate;

import java.util.Arrays;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/**
 * Single-shot HPKE (RFC 9180) in base mode with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and
 * AES-128-GCM, for one {@code info} value. Thread-safe.
 *
 * <p>The key schedule is composed here because the native HPKE implementations cannot seal from a
 * given seed, and they import the recipient's key again for every message.
 */
public final class Hpke {
  /** The length of a public key, and of the encapsulated key that starts a sealed message. */
  public static final int PUBLIC_KEY_LENGTH = 32;

  /** The bytes that sealing adds to a plaintext. */
  public static final int OVERHEAD_LENGTH = PUBLIC_KEY_LENGTH + AesGcm.TAG_LENGTH;

  private static final byte[] EMPTY = {};
  private static final byte[] EMPTY_SALT = new byte[Sha256.LENGTH];
  private static final byte[] MODE_BASE = {0};
  private static final byte[] FIRST_BLOCK = {1};
  private static final byte[] KEM_PREFIX =
      concatenate("HPKE-v1KEM".getBytes(US_ASCII), new byte[] {0, 0x20});
  private static final byte[] SUITE_PREFIX =
      concatenate("HPKE-v1HPKE".getBytes(US_ASCII), new byte[] {0, 0x20, 0, 1, 0, 1});

  private final byte[] scheduleContext;

  public Hpke(byte[] info) {
    scheduleContext =
        concatenate(
            MODE_BASE,
            extractKey(SUITE_PREFIX, EMPTY_SALT, "psk_id_hash", EMPTY),
            extractKey(SUITE_PREFIX, EMPTY_SALT, "info_hash", info));
  }

  /**
   * Returns {@code header}, the encapsulated key and the ciphertext, or null if {@code
   * recipientKey} has low order. The header is the associated data. The ephemeral key is {@code
   * DeriveKeyPair(seed)}, so a seed must never seal two different messages.
   */
  public byte @Nullable [] seal(
      CryptoProvider crypto,
      byte[] recipientKey,
      SecretBytes seed,
      byte[] header,
      byte[] plaintext) {
    byte[] derivationKey = extractKey(KEM_PREFIX, EMPTY_SALT, "dkp_prk", seed.exposeBytes());
    AgreementKey ephemeralKey =
        crypto.importX25519Key(
            new SecretBytes(expandKey(KEM_PREFIX, derivationKey, "sk", EMPTY, SecretBytes.LENGTH)));
    byte[] agreedSecret = ephemeralKey.computeSharedSecret(recipientKey);
    if (agreedSecret == null) {
      return null;
    }
    byte[] encapsulatedKey = ephemeralKey.getPublicKey();
    // A reused Cipher refuses to encrypt twice with one key and nonce, as recomputing a seal does.
    Cipher cipher = AesGcm.createCipher();
    initializeCipher(
        cipher, Cipher.ENCRYPT_MODE, agreedSecret, concatenate(encapsulatedKey, recipientKey));
    cipher.updateAAD(header);
    return concatenate(header, encapsulatedKey, AesGcm.encryptMessage(cipher, plaintext));
  }

  /** Returns the plaintext of what {@link #seal} returned, or null if it is not authentic. */
  public byte @Nullable [] open(AgreementKey recipientKey, byte[] sealed, int headerLength) {
    return open(recipientKey, sealed, headerLength, AesGcm.createCipher());
  }

  /** The same with an instance of AES-GCM that the calling thread reuses. */
  public byte @Nullable [] open(
      AgreementKey recipientKey, byte[] sealed, int headerLength, Cipher cipher) {
    if (sealed.length < headerLength + OVERHEAD_LENGTH) {
      return null;
    }
    int ciphertextOffset = headerLength + PUBLIC_KEY_LENGTH;
    byte[] encapsulatedKey = Arrays.copyOfRange(sealed, headerLength, ciphertextOffset);
    byte[] agreedSecret = recipientKey.computeSharedSecret(encapsulatedKey);
    if (agreedSecret == null) {
      return null;
    }
    initializeCipher(
        cipher,
        Cipher.DECRYPT_MODE,
        agreedSecret,
        concatenate(encapsulatedKey, recipientKey.getPublicKey()));
    cipher.updateAAD(sealed, 0, headerLength);
    return AesGcm.decryptMessage(
        cipher, sealed, ciphertextOffset, sealed.length - ciphertextOffset);
  }

  private void initializeCipher(Cipher cipher, int mode, byte[] agreedSecret, byte[] kemContext) {
    byte[] extractedSecret = extractKey(KEM_PREFIX, EMPTY_SALT, "eae_prk", agreedSecret);
    byte[] sharedSecret =
        expandKey(KEM_PREFIX, extractedSecret, "shared_secret", kemContext, Sha256.LENGTH);
    byte[] secret = extractKey(SUITE_PREFIX, sharedSecret, "secret", EMPTY);
    byte[] key = expandKey(SUITE_PREFIX, secret, "key", scheduleContext, AesGcm.KEY_LENGTH);
    byte[] nonce =
        expandKey(SUITE_PREFIX, secret, "base_nonce", scheduleContext, AesGcm.NONCE_LENGTH);
    AesGcm.initializeCipher(cipher, mode, key, nonce, 0);
  }

  /** LabeledExtract. */
  private static byte[] extractKey(byte[] prefix, byte[] salt, String label, byte[] keyMaterial) {
    return Sha256.computeMac(salt, prefix, label.getBytes(US_ASCII), keyMaterial);
  }

  /** LabeledExpand, for a {@code length} of at most one hash block. */
  private static byte[] expandKey(
      byte[] prefix, byte[] key, String label, byte[] info, int length) {
    byte[] encodedLength = {0, (byte) length};
    return Arrays.copyOf(
        Sha256.computeMac(key, encodedLength, prefix, label.getBytes(US_ASCII), info, FIRST_BLOCK),
        length);
  }
}
