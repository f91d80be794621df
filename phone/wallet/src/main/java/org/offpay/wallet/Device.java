package org.offpay.wallet;

import java.security.SecureRandom;
import java.time.Clock;
import java.util.Random;
import java.util.function.Consumer;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/**
 * What a wallet needs from the phone that it runs on.
 *
 * @param key the wallet's P-256 key, preferably in secure hardware
 * @param random a {@link SecureRandom} outside simulations
 */
public record Device(
    WalletStore store, SigningKey key, CryptoProvider crypto, Clock clock, Random random) {
  /** Returns a device with the portable cryptography, the system clock and secure randomness. */
  public static Device of(WalletStore store, SigningKey key) {
    return new Device(
        store, key, PortableCryptoProvider.INSTANCE, Clock.systemUTC(), new SecureRandom());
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
