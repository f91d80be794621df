package org.offpay.wallet;

import java.util.OptionalLong;
import java.util.function.Function;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Detects a store that was restored from a backup. Such a store understates what it has signed, so
 * unloading would take the escrow that its payees rely on.
 */
record RestoreGuard(Device device) {

  /** Runs a transaction that may sign payments, and then advances the signing counter. */
  <T> T runSigningTransaction(Function<StoreTransaction, T> work) {
    T result =
        device
            .store()
            .runTransaction(
                rows -> {
                  disableUnloadingIfRestored(rows);
                  return work.apply(rows);
                });
    // Only after the commit: a crash before it must not leave the counter ahead of the store.
    if (device.hasSigningCounter()) {
      device.updateStore(this::advanceCounter);
    }
    return result;
  }

  static void countSignature(StoreTransaction rows) {
    Schema.SIGNED_COUNT.put(rows, getStoredCount(rows) + 1);
  }

  private void disableUnloadingIfRestored(StoreTransaction rows) {
    OptionalLong count = device.signingCounter().readCount();
    if (count.isPresent() && count.getAsLong() <= getStoredCount(rows)) {
      return;
    }
    count.ifPresent(value -> Schema.SIGNED_COUNT.put(rows, value));
    Schema.ALLOWANCES
        .scanAll(rows)
        .filter(AllowanceRecord::unloadable)
        .forEach(
            record ->
                Schema.ALLOWANCES.put(rows, record.getTerms().id(), record.withoutUnloading()));
  }

  private void advanceCounter(StoreTransaction rows) {
    long storedCount = getStoredCount(rows);
    if (device.signingCounter().readCount().orElse(-1) < storedCount) {
      device.signingCounter().writeCount(storedCount);
    }
  }

  private static long getStoredCount(StoreTransaction rows) {
    return Schema.SIGNED_COUNT.find(rows).orElse(0L);
  }
}
