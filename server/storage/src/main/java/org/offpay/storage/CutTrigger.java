package org.offpay.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs one action at the cut of a given epoch, while the ledger still holds its lock. Thread-safe.
 */
final class CutTrigger {
  private long lastEpoch;
  private long awaitedEpoch;
  private CompletableFuture<Void> awaitedCut = new CompletableFuture<>();

  /**
   * Replaces the previous action. The result fails if the store passes {@code epoch} without a cut.
   */
  synchronized CompletableFuture<Void> scheduleAction(
      long epoch, Supplier<CompletableFuture<Void>> action) {
    cancelAction();
    awaitedEpoch = epoch;
    awaitedCut = new CompletableFuture<>();
    failIfPassed();
    return awaitedCut.thenCompose(unused -> action.get());
  }

  /** Has no effect on an action that has started. */
  synchronized void cancelAction() {
    awaitedCut.cancel(false);
  }

  synchronized void recordCut(long epoch) {
    lastEpoch = epoch;
    if (epoch == awaitedEpoch) {
      awaitedCut.complete(null);
    }
    failIfPassed();
  }

  private void failIfPassed() {
    if (lastEpoch >= awaitedEpoch) {
      awaitedCut.completeExceptionally(
          new IllegalStateException(
              "cannot await a cut of epoch "
                  + awaitedEpoch
                  + ": the store has cut epoch "
                  + lastEpoch));
    }
  }
}
