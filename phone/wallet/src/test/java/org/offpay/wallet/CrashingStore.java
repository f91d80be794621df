package org.offpay.wallet;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/** Aborts the caller at random: before any write, before a commit, or just after a commit. */
final class CrashingStore implements WalletStore {
  /** Stands for the end of the process. */
  static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final WalletStore delegate = new MemoryWalletStore();
  private final Random random;

  double crashProbability;

  CrashingStore(Random random) {
    this.random = random;
  }

  @Override
  public <T> T runTransaction(Function<StoreTransaction, T> work) {
    return crashOrReturn(
        delegate.runTransaction(rows -> crashOrReturn(work.apply(new CrashingTransaction(rows)))));
  }

  private <T> T crashOrReturn(T value) {
    if (random.nextDouble() < crashProbability) {
      throw new CrashException();
    }
    return value;
  }

  private final class CrashingTransaction implements StoreTransaction {
    private final StoreTransaction rows;

    CrashingTransaction(StoreTransaction rows) {
      this.rows = rows;
    }

    @Override
    public byte[] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      crashOrReturn(rows).put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      crashOrReturn(rows).delete(key);
    }

    @Override
    public List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit) {
      return rows.scan(fromKey, toKey, limit);
    }
  }
}
