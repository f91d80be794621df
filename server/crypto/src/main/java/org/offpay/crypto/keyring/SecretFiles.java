package org.offpay.crypto.keyring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.protocol.crypto.SecretBytes;

/**
 * Reads and writes a file with one secret key, which is plain, or encrypted with AES-256-GCM under
 * a key that derives from a passphrase or never leaves a PKCS #11 token.
 */
public final class SecretFiles {
  private static final int MIN_PASSPHRASE_LENGTH = 12;
  private static final int ITERATION_COUNT = 600_000;
  private static final int KEY_BITS = 256;
  private static final int TAG_BITS = 128;
  private static final int NONCE_BYTES = 12;
  private static final int SALT_BYTES = 16;

  /** Has {@code secret}, or {@code encryptedSecret} with its nonce and one way to get its key. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Content(
      byte @Nullable [] secret,
      byte @Nullable [] encryptedSecret,
      byte @Nullable [] nonce,
      @Nullable Pbkdf2 pbkdf2Sha256,
      @Nullable Pkcs11Key pkcs11) {}

  private record Pbkdf2(byte[] salt, int iterationCount) {}

  private SecretFiles() {}

  /** Returns false for a damaged file, whose next read fails. */
  public static boolean isProtected(Path file) {
    return new String(ConfigCodec.readBytes(file), UTF_8).contains("\"encrypted_secret\"");
  }

  /** Asks {@link Passphrases} only if the file is protected. */
  public static SecretBytes readSecret(Path file) {
    return readSecret(file, () -> Passphrases.readPassphrase(file));
  }

  static SecretBytes readSecret(Path file, Supplier<String> passphraseSource) {
    Content content = readContent(file);
    byte[] secret = content.secret();
    return new SecretBytes(
        secret != null ? secret : decryptSecret(file, content, passphraseSource.get()));
  }

  public static void writeSecret(Path file, SecretBytes secret) throws IOException {
    ConfigCodec.write(file, new Content(secret.exposeBytes(), null, null, null, null));
  }

  /**
   * Replaces {@code file}, once the new content has been decrypted again.
   *
   * @param token null to protect it with {@code passphrase}, which is otherwise the token's PIN
   */
  public static void writeProtected(
      Path file, SecretBytes secret, String passphrase, @Nullable Pkcs11Key token)
      throws IOException {
    if (token == null
        && passphrase.codePointCount(0, passphrase.length()) < MIN_PASSPHRASE_LENGTH) {
      throw new IllegalArgumentException(
          "the passphrase must have at least " + MIN_PASSPHRASE_LENGTH + " characters");
    }
    Pbkdf2 derivation =
        token == null ? new Pbkdf2(generateBytes(SALT_BYTES), ITERATION_COUNT) : null;
    byte[] nonce = generateBytes(NONCE_BYTES);
    Content content;
    try {
      Cipher cipher =
          createCipher(
              Cipher.ENCRYPT_MODE, new Content(null, null, nonce, derivation, token), passphrase);
      content = new Content(null, cipher.doFinal(secret.exposeBytes()), nonce, derivation, token);
    } catch (GeneralSecurityException | ProviderException e) {
      throw new IOException(
          file + " is unchanged, because it cannot be encrypted: " + describeCause(e), e);
    }
    if (!secret.equals(new SecretBytes(decryptSecret(file, content, passphrase)))) {
      throw new IOException(
          file + " is unchanged, because its encryption does not decrypt to the key");
    }
    ConfigCodec.write(file, content);
  }

  private static byte[] decryptSecret(Path file, Content content, String passphrase) {
    try {
      return createCipher(Cipher.DECRYPT_MODE, content, passphrase)
          .doFinal(content.encryptedSecret());
    } catch (GeneralSecurityException | ProviderException e) {
      throw new ConfigException(
          file
              + " cannot be decrypted: "
              + (content.pkcs11() == null
                  ? "the passphrase is wrong, or the file is damaged"
                  : describeCause(e)),
          e);
    }
  }

  private static Cipher createCipher(int mode, Content content, String passphrase)
      throws GeneralSecurityException {
    GCMParameterSpec parameters = new GCMParameterSpec(TAG_BITS, content.nonce());
    Pkcs11Key token = content.pkcs11();
    if (token != null) {
      return token.createCipher(mode, parameters, passphrase);
    }
    Pbkdf2 derivation = requireNonNull(content.pbkdf2Sha256());
    PBEKeySpec specification =
        new PBEKeySpec(
            Normalizer.normalize(passphrase, Normalizer.Form.NFC).toCharArray(),
            derivation.salt(),
            derivation.iterationCount(),
            KEY_BITS);
    Cipher cipher = Cipher.getInstance(Pkcs11Key.TRANSFORMATION);
    cipher.init(
        mode,
        new SecretKeySpec(
            SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(specification)
                .getEncoded(),
            "AES"),
        parameters);
    return cipher;
  }

  @SuppressWarnings("UnusedException")
  private static Content readContent(Path file) {
    byte[] bytes = ConfigCodec.readBytes(file);
    try {
      Content content = ConfigCodec.decode(bytes, Content.class, file.toString());
      byte[] secret = content.secret();
      boolean isComplete =
          secret != null
              ? secret.length == SecretBytes.LENGTH
              : content.encryptedSecret() != null
                  && content.nonce() != null
                  && (content.pbkdf2Sha256() == null) != (content.pkcs11() == null);
      if (isComplete) {
        return content;
      }
    } catch (RuntimeException e) {
      // The parser's message quotes the content, so neither it nor the cause is passed on.
      throw createDamageError(file);
    }
    throw createDamageError(file);
  }

  private static ConfigException createDamageError(Path file) {
    return new ConfigException(
        file
            + " is damaged: expected JSON with format_version 1 and a Base64 secret of 32 bytes, plain or encrypted");
  }

  /** A token's own error code, such as {@code CKR_PIN_INCORRECT}, is in the innermost cause. */
  private static String describeCause(Throwable error) {
    return error.getCause() == null
        ? String.valueOf(error.getMessage())
        : describeCause(error.getCause());
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }
}
