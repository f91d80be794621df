package org.offpay.crypto;

import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Provider;
import javax.crypto.KeyAgreement;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.SecretBytes;

/** X25519 on Conscrypt. Its keys are plain byte arrays, so no native handle awaits collection. */
final class ConscryptAgreement implements Agreement {

  private final ThreadLocal<KeyAgreement> engines;

  ConscryptAgreement(Provider conscrypt) {
    engines = JcaCall.createPerThread(() -> KeyAgreement.getInstance("XDH", conscrypt));
  }

  @Override
  public Scalar importScalar(SecretBytes secret) {
    PrivateKey privateKey = new OpenSSLX25519PrivateKey(secret.exposeBytes());
    return point -> multiplyPoint(privateKey, point);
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
