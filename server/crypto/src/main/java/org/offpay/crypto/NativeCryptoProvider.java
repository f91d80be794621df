package org.offpay.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;
import java.util.Optional;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each primitive on the fastest library that loads on this platform: the Amazon Corretto Crypto
 * Provider or Conscrypt, else Bouncy Castle.
 */
public final class NativeCryptoProvider implements CryptoProvider {
  private static final Logger LOG = LoggerFactory.getLogger(NativeCryptoProvider.class);
  private static final CryptoProvider PORTABLE = PortableCryptoProvider.INSTANCE;

  public static final CryptoProvider INSTANCE =
      new NativeCryptoProvider(loadCorretto(), loadConscrypt());

  private final @Nullable JcaSignatures signatures;
  private final @Nullable ConscryptAgreement agreement;
  private final @Nullable Provider cipherProvider;

  NativeCryptoProvider(Optional<Provider> corretto, Optional<Provider> conscrypt) {
    cipherProvider = conscrypt.or(() -> corretto).orElse(null);
    signatures = corretto.or(() -> conscrypt).map(JcaSignatures::new).orElse(null);
    agreement = conscrypt.map(ConscryptAgreement::new).orElse(null);
  }

  @Override
  public SigningKey importEd25519Key(SecretBytes seed) {
    return signatures == null ? PORTABLE.importEd25519Key(seed) : signatures.importEd25519Key(seed);
  }

  @Override
  public SigningKey importP256Key(SecretBytes scalar) {
    return signatures == null ? PORTABLE.importP256Key(scalar) : signatures.importP256Key(scalar);
  }

  @Override
  public AgreementKey importX25519Key(SecretBytes privateKey) {
    return agreement == null
        ? PORTABLE.importX25519Key(privateKey)
        : agreement.importKey(privateKey);
  }

  @Override
  public Cipher createAesGcmCipher() {
    return cipherProvider == null
        ? PORTABLE.createAesGcmCipher()
        : JcaCall.callUnchecked(() -> Cipher.getInstance("AES/GCM/NoPadding", cipherProvider));
  }

  @Override
  public boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature) {
    // The native libraries accept a strict subset of what Bouncy Castle's cofactored equation does.
    return (signatures != null && signatures.verifyEd25519(publicKey, message, signature))
        || PORTABLE.verifyEd25519(publicKey, message, signature);
  }

  @Override
  public boolean verifyP256(byte[] publicKey, byte[] message, byte[] signature) {
    return signatures == null
        ? PORTABLE.verifyP256(publicKey, message, signature)
        : signatures.verifyP256(publicKey, message, signature);
  }

  static Optional<Provider> loadCorretto() {
    return loadProvider(
        "Amazon Corretto Crypto Provider",
        () -> {
          AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
          return AmazonCorrettoCryptoProvider.INSTANCE;
        });
  }

  static Optional<Provider> loadConscrypt() {
    return loadProvider("Conscrypt", Conscrypt::newProvider);
  }

  private static <T> Optional<T> loadProvider(String name, Supplier<T> loader) {
    try {
      return Optional.of(loader.get());
    } catch (RuntimeException | LinkageError e) {
      LOG.info(
          "{} does not load on this platform; using a slower provider: {}", name, e.toString());
      return Optional.empty();
    }
  }
}
