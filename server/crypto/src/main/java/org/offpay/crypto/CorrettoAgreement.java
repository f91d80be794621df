package org.offpay.crypto;

import static org.bouncycastle.util.Arrays.concatenate;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.amazon.corretto.crypto.provider.RuntimeCryptoException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.reflect.Method;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.SecretBytes;

/**
 * X25519 on the AWS-LC library inside the Amazon Corretto Crypto Provider, which must be loaded.
 *
 * <p>Release 2.5.0 registers no X25519 service, but its native methods take any key type, so they
 * are called by reflection. Use {@code KeyAgreement} once a release offers it. See
 * journal/crypto-providers.md.
 */
final class CorrettoAgreement implements Agreement {
  /** {@code EVP_PKEY_X25519} in AWS-LC. */
  private static final int KEY_TYPE = 948;

  // The DER encodings (SubjectPublicKeyInfo and PKCS #8) up to the raw key, which ends each one.
  private static final byte[] PUBLIC_PREFIX = HexFormat.of().parseHex("302a300506032b656e032100");
  private static final byte[] PRIVATE_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b656e04220420");

  private static final String LOW_ORDER_POINT_ERROR = "INVALID_PEER_KEY";
  private static final Cleaner CLEANER = Cleaner.create();

  private final Method importPrivateKey =
      findMethod("EvpKeyFactory", "pkcs82Evp", byte[].class, int.class, boolean.class);
  private final Method importPublicKey =
      findMethod("EvpKeyFactory", "x5092Evp", byte[].class, int.class);
  private final Method deriveSecret =
      findMethod("EvpKeyAgreement", "agree", long.class, long.class);
  private final Method releaseKey = findMethod("EvpKey", "releaseKey", long.class);

  @Override
  public Scalar importScalar(SecretBytes secret) {
    byte[] encodedKey = concatenate(PRIVATE_PREFIX, secret.exposeBytes());
    Object handle = invokeMethod(importPrivateKey, encodedKey, KEY_TYPE, false);
    Scalar scalar = new NativeScalar(handle);
    CLEANER.register(scalar, () -> invokeMethod(releaseKey, handle));
    return scalar;
  }

  private final class NativeScalar implements Scalar {
    private final Object handle;

    NativeScalar(Object handle) {
      this.handle = handle;
    }

    @Override
    public byte @Nullable [] multiplyPoint(byte[] point) {
      Object pointHandle =
          invokeMethod(importPublicKey, concatenate(PUBLIC_PREFIX, point), KEY_TYPE);
      try {
        return (byte[]) invokeMethod(deriveSecret, handle, pointHandle);
      } catch (RuntimeCryptoException e) {
        // Any other failure, such as a failed allocation, must not become a signed rejection.
        if (String.valueOf(e.getMessage()).contains(LOW_ORDER_POINT_ERROR)) {
          return null;
        }
        throw e;
      } finally {
        invokeMethod(releaseKey, pointHandle);
        Reference.reachabilityFence(this);
      }
    }
  }

  private static Method findMethod(String className, String name, Class<?>... parameterTypes) {
    String packageName = AmazonCorrettoCryptoProvider.class.getPackageName();
    try {
      Method method =
          Class.forName(packageName + "." + className).getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the provider has no method " + className + "." + name, e);
    }
  }

  private static Object invokeMethod(Method method, Object... arguments) {
    try {
      return method.invoke(null, arguments);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("the native method " + method.getName() + " failed", e);
    }
  }
}
