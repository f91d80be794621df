package org.offpay.wallet.store;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for simulations and tests. It is atomic and isolated, but not durable. */
public final class MemoryWalletStore implements WalletStore {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public <T> T runTransaction(Function<StoreTransaction, T> work) {
    return runTransaction(work, changes -> {});
  }

  /** Returns an independent store with the same rows, as a cloned phone has. */
  public synchronized MemoryWalletStore copyStore() {
    MemoryWalletStore copy = new MemoryWalletStore();
    copy.rows.putAll(rows);
    return copy;
  }

  /** Passes the changed rows, if any, to {@code commit}, which may fail. Null is a deletion. */
  synchronized <T> T runTransaction(
      Function<StoreTransaction, T> work, Consumer<Map<byte[], byte @Nullable []>> commit) {
    UndoableTransaction transaction = new UndoableTransaction();
    try {
      T result = work.apply(transaction);
      Map<byte[], byte @Nullable []> changes = transaction.collectChanges();
      if (!changes.isEmpty()) {
        commit.accept(changes);
      }
      return result;
    } catch (RuntimeException | Error e) {
      transaction.undoWrites();
      throw e;
    }
  }

  Map<byte[], byte @Nullable []> copyRows() {
    return new TreeMap<>(rows);
  }

  byte @Nullable [] replaceRow(byte[] key, byte @Nullable [] value) {
    return value == null ? rows.remove(key) : rows.put(key, value);
  }

  private final class UndoableTransaction implements StoreTransaction {
    private final NavigableMap<byte[], byte @Nullable []> previousRows =
        new TreeMap<>(Arrays::compareUnsigned);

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
      if (!previousRows.containsKey(key)) {
        previousRows.put(key, previous);
      }
    }

    private Map<byte[], byte @Nullable []> collectChanges() {
      NavigableMap<byte[], byte @Nullable []> changes = new TreeMap<>(Arrays::compareUnsigned);
      previousRows.forEach(
          (key, previous) -> {
            if (!Arrays.areEqual(previous, rows.get(key))) {
              changes.put(key, rows.get(key));
            }
          });
      return changes;
    }

    private void undoWrites() {
      previousRows.forEach(MemoryWalletStore.this::replaceRow);
    }
  }
}
