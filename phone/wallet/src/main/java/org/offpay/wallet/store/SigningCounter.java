package org.offpay.wallet.store;

import java.util.OptionalLong;

/**
 * The number of payments that a wallet has signed, kept where no backup of its store reaches: on
 * Android, under {@code getNoBackupFilesDir()}. The wallet calls it within store transactions.
 */
public interface SigningCounter {
  /** A wallet with this counter cannot unload or merge allowances. */
  SigningCounter NONE =
      new SigningCounter() {
        @Override
        public OptionalLong readCount() {
          return OptionalLong.empty();
        }

        @Override
        public void writeCount(long count) {}
      };

  /** Is empty if no count has been written on this phone. */
  OptionalLong readCount();

  /** The count is durable when this returns. */
  void writeCount(long count);
}
