package org.offpay.simulator.phone;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/** A wallet store that reports each write before it happens; a deletion has a null value. */
record ObservedStore(WalletStore delegate, WriteObserver observer) implements WalletStore {
  /** If it throws, the transaction is rolled back. */
  interface WriteObserver {
    void observeWrite(byte[] key, byte @Nullable [] value);
  }

  @Override
  public <T> T runTransaction(Function<StoreTransaction, T> work) {
    return delegate.runTransaction(rows -> work.apply(new ObservedTransaction(rows, observer)));
  }

  private record ObservedTransaction(StoreTransaction rows, WriteObserver observer)
      implements StoreTransaction {
    @Override
    public void put(byte[] key, byte[] value) {
      observer.observeWrite(key, value);
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      observer.observeWrite(key, null);
      rows.delete(key);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit) {
      return rows.scan(fromKey, toKey, limit);
    }
  }
}
