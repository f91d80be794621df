package org.offpay.wallet.store;

import java.util.function.Function;

/**
 * A durable, ordered key-value store for one wallet. It must be excluded from backups: a restored
 * copy would reuse serials.
 */
public interface WalletStore {
  /**
   * Runs {@code work} in isolation from all other transactions, in any thread or process. Its
   * writes are durable when this returns, and are discarded if {@code work} throws. Not reentrant.
   */
  <T> T runTransaction(Function<StoreTransaction, T> work);
}
