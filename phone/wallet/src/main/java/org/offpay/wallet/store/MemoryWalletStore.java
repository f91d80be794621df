package org.offpay.wallet.store;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for simulations and tests. It is atomic and isolated, but not durable. */
public final class MemoryWalletStore implements WalletStore {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public synchronized <T> T runTransaction(Function<StoreTransaction, T> work) {
    UndoableTransaction transaction = new UndoableTransaction();
    try {
      return work.apply(transaction);
    } catch (RuntimeException | Error e) {
      transaction.undoWrites();
      throw e;
    }
  }

  private byte @Nullable [] replaceRow(byte[] key, byte @Nullable [] value) {
    return value == null ? rows.remove(key) : rows.put(key, value);
  }

  private final class UndoableTransaction implements StoreTransaction {
    private final List<Runnable> undoLog = new ArrayList<>();

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writeRow(key, value);
    }

    @Override
    public void delete(byte[] key) {
      writeRow(key, null);
    }

    @Override
    public List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit) {
      return rows.subMap(fromKey, toKey).values().stream().limit(limit).collect(toList());
    }

    private void writeRow(byte[] key, byte @Nullable [] value) {
      byte[] previous = replaceRow(key, value);
      undoLog.add(() -> replaceRow(key, previous));
    }

    private void undoWrites() {
      Collections.reverse(undoLog);
      undoLog.forEach(Runnable::run);
    }
  }
}
