package org.offpay.wallet;

import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Detects a store that was restored from a backup. Such a store understates what it has signed, so
 * paying would reuse a serial, and unloading would take the escrow that its payees rely on.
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

  /** A counter that is ahead proves that the store has forgotten payments. */
  void stopSpendingIfRestored(StoreTransaction rows) {
    stopSpendingIfBehind(rows, device.signingCounter().readCount().orElse(0));
  }

  /**
   * Returns whether a spendable allowance of {@code payerKey} has not reached {@code serial}. A
   * wallet's serials ascend, so an unknown payment with that serial is from a copy that may have
   * spent this allowance too.
   */
  static boolean precedesSerial(
      StoreTransaction rows, WalletId payer, WalletKey payerKey, long serial) {
    return Stream.concat(Schema.ALLOWANCES.scanAll(rows), Schema.RELEASED_ALLOWANCES.scanAll(rows))
        .anyMatch(
            held ->
                held.spendable()
                    && held.getTerms().wallet().equals(payer)
                    && held.getTerms().payerKey().equals(payerKey)
                    && held.getNextSerial() <= serial);
  }

  /** Takes proof that this store has forgotten payments, which may be under any allowance. */
  static void stopSpending(StoreTransaction rows) {
    // Only the statement has the forgotten payments once their allowance is released.
    Schema.STATEMENT_VERSION.delete(rows);
    // The forgotten payments may be under the allowance that this load would return as unused.
    WriteSender.discardSequencedWrite(rows);
    Schema.ALLOWANCES
        .scanAll(rows)
        .forEach(
            record ->
                Schema.ALLOWANCES.put(rows, record.getTerms().id(), record.withoutSpending()));
  }

  private void disableUnloadingIfRestored(StoreTransaction rows) {
    OptionalLong count = device.signingCounter().readCount();
    if (count.isPresent()) {
      stopSpendingIfBehind(rows, count.getAsLong());
    } else {
      disableUnloading(rows);
    }
  }

  private static void stopSpendingIfBehind(StoreTransaction rows, long count) {
    if (count > getStoredCount(rows)) {
      Schema.SIGNED_COUNT.put(rows, count);
      stopSpending(rows);
    }
  }

  private static void disableUnloading(StoreTransaction rows) {
    // Another copy of the store may have received this load's allowance, and used it.
    Schema.UNANSWERED_WRITE
        .find(rows)
        .ifPresent(write -> Schema.UNGUARDED_LOAD_SEQUENCE.put(rows, write.sequence()));
    Schema.ALLOWANCES
        .scanAll(rows)
        .filter(AllowanceRecord::unloadable)
        .forEach(
            record ->
                Schema.ALLOWANCES.put(rows, record.getTerms().id(), record.withoutUnloading()));
  }

  private void advanceCounter(StoreTransaction rows) {
    long storedCount = getStoredCount(rows);
    try {
      if (device.signingCounter().readCount().orElse(-1) < storedCount) {
        device.signingCounter().writeCount(storedCount);
      }
    } catch (RuntimeException counterFailure) {
      // The payment is stored and will settle, so its caller must get the reply.
      disableUnloading(rows);
    }
  }

  private static long getStoredCount(StoreTransaction rows) {
    return Schema.SIGNED_COUNT.find(rows).orElse(0L);
  }
}
