package org.offpay.wallet.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes within one transaction. Keys compare as unsigned bytes. */
public interface StoreTransaction {
  byte @Nullable [] get(byte[] key);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Returns the values of the first {@code limit} keys in [{@code fromKey}, {@code toKey}). */
  List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit);
}
