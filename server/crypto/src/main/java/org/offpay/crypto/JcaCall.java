package org.offpay.crypto;

import java.security.GeneralSecurityException;

/** A call to a provider that fails only if the provider is broken. */
@FunctionalInterface
interface JcaCall<T> {
  T call() throws GeneralSecurityException;

  static <T> T callUnchecked(JcaCall<T> call) {
    try {
      return call.call();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the native cryptography provider failed", e);
    }
  }

  /** JCA engines are not thread-safe, and a lookup per operation costs about 5 microseconds. */
  static <T> ThreadLocal<T> createPerThread(JcaCall<T> factory) {
    return ThreadLocal.withInitial(() -> callUnchecked(factory));
  }
}
