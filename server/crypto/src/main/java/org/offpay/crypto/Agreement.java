package org.offpay.crypto;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;

/** One library's X25519 function. */
interface Agreement {
  /** A private key in the library's representation. Thread-safe. */
  interface Scalar {
    /** Returns null if {@code point} has low order. */
    byte @Nullable [] multiplyPoint(byte[] point);
  }

  Scalar importScalar(SecretBytes secret);

  default AgreementKey importKey(SecretBytes secret) {
    Scalar scalar = importScalar(secret);
    byte[] basePoint = Arrays.copyOf(new byte[] {9}, Hpke.PUBLIC_KEY_LENGTH);
    byte[] publicKey = requireNonNull(scalar.multiplyPoint(basePoint));
    return new AgreementKey() {
      @Override
      public byte[] getPublicKey() {
        return publicKey.clone();
      }

      @Override
      public byte @Nullable [] computeSharedSecret(byte[] peerPublicKey) {
        return scalar.multiplyPoint(peerPublicKey);
      }
    };
  }
}
