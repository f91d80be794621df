package org.offpay.crypto;

import static java.util.Objects.requireNonNull;

import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Provider;
import java.util.Arrays;
import javax.crypto.KeyAgreement;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;

/** X25519 on Conscrypt. Its keys are plain byte arrays, so no native handle awaits collection. */
final class ConscryptAgreement {
  private final ThreadLocal<KeyAgreement> engines;

  ConscryptAgreement(Provider conscrypt) {
    engines = JcaCall.createPerThread(() -> KeyAgreement.getInstance("XDH", conscrypt));
  }

  AgreementKey importKey(SecretBytes secret) {
    PrivateKey privateKey = new OpenSSLX25519PrivateKey(secret.exposeBytes());
    byte[] basePoint = Arrays.copyOf(new byte[] {9}, Hpke.PUBLIC_KEY_LENGTH);
    byte[] publicKey = requireNonNull(multiplyPoint(privateKey, basePoint));
    return new AgreementKey() {
      @Override
      public byte[] getPublicKey() {
        return publicKey.clone();
      }

      @Override
      public byte @Nullable [] computeSharedSecret(byte[] peerPublicKey) {
        return multiplyPoint(privateKey, peerPublicKey);
      }
    };
  }

  private byte @Nullable [] multiplyPoint(PrivateKey privateKey, byte[] point) {
    KeyAgreement engine = engines.get();
    try {
      engine.init(privateKey);
      engine.doPhase(new OpenSSLX25519PublicKey(point), true);
      return engine.generateSecret();
    } catch (InvalidKeyException lowOrderPoint) {
      return null;
    }
  }
}
