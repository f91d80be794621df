package org.offpay.protocol.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES-128-GCM with a 12-byte nonce and a 16-byte tag, on a cipher that the caller supplies. */
public final class AesGcm {
  public static final int KEY_LENGTH = 16;
  public static final int NONCE_LENGTH = 12;
  public static final int TAG_LENGTH = 16;

  private AesGcm() {}

  /** Returns a new instance of the platform's AES-GCM. */
  public static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform does not provide AES-GCM", e);
    }
  }

  /** Starts a message. A cipher refuses to encrypt twice in a row with one key and nonce. */
  public static void initializeCipher(
      Cipher cipher, int mode, byte[] key, byte[] nonceSource, int nonceOffset) {
    try {
      cipher.init(
          mode,
          new SecretKeySpec(key, "AES"),
          new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonceSource, nonceOffset, NONCE_LENGTH));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM refused the key or the nonce", e);
    }
  }

  /** Returns the ciphertext, followed by the tag. */
  public static byte[] encryptMessage(Cipher cipher, byte[] plaintext) {
    try {
      return cipher.doFinal(plaintext);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /** Returns the plaintext of a ciphertext and its tag, or null if they are not authentic. */
  public static byte @Nullable [] decryptMessage(
      Cipher cipher, byte[] source, int offset, int length) {
    try {
      return cipher.doFinal(source, offset, length);
    } catch (AEADBadTagException notAuthentic) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }
}
