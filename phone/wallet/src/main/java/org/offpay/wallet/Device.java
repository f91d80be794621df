package org.offpay.wallet;

import java.security.SecureRandom;
import java.time.Clock;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/**
 * What a wallet needs from the phone that it runs on.
 *
 * @param key the wallet's P-256 key, preferably in secure hardware
 * @param random a {@link SecureRandom} outside simulations
 * @param signingCounter enables unloading and merging allowances
 * @param formerKey the key before the latest enrolment. It signs only the acknowledgements of its
 *     own requests, which a payer verifies with no other key.
 */
public record Device(
    WalletStore store,
    SigningKey key,
    CryptoProvider crypto,
    Clock clock,
    Random random,
    SigningCounter signingCounter,
    @Nullable SigningKey formerKey) {

  /** Creates a device without a former key. */
  public Device(
      WalletStore store,
      SigningKey key,
      CryptoProvider crypto,
      Clock clock,
      Random random,
      SigningCounter signingCounter) {
    this(store, key, crypto, clock, random, signingCounter, null);
  }

  /** Creates a device without a signing counter. */
  public Device(
      WalletStore store, SigningKey key, CryptoProvider crypto, Clock clock, Random random) {
    this(store, key, crypto, clock, random, SigningCounter.NONE);
  }

  /** Returns a device with the portable cryptography, the system clock and secure randomness. */
  public static Device of(WalletStore store, SigningKey key) {
    return new Device(
        store, key, PortableCryptoProvider.INSTANCE, Clock.systemUTC(), new SecureRandom());
  }

  public Device withSigningCounter(SigningCounter counter) {
    return new Device(store, key, crypto, clock, random, counter, formerKey);
  }

  public Device withFormerKey(@Nullable SigningKey replacedKey) {
    return new Device(store, key, crypto, clock, random, signingCounter, replacedKey);
  }

  /** Returns the key that signed the request {@code id}, or else the current one. */
  SigningKey selectRequestKey(RequestId id) {
    return formerKey != null && DeviceId.of(WalletKey.of(formerKey)).equals(id.getDeviceId())
        ? formerKey
        : key;
  }

  boolean hasSigningCounter() {
    return !signingCounter.equals(SigningCounter.NONE);
  }

  /** Runs a transaction that has no result. */
  void updateStore(Consumer<StoreTransaction> update) {
    store.runTransaction(
        rows -> {
          update.accept(rows);
          return true;
        });
  }
}
