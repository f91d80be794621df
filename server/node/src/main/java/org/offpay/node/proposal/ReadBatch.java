package org.offpay.node.proposal;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.offpay.transport.ResponseBatch;

/** The reads that share one proof that this replica is current. */
record ReadBatch(List<PendingRead<?>> reads, Executor executor) {
  /** Bounds how long reads delay the responses of an entry, and the next entry. */
  private static final long MAX_INLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Starts on the thread that applies {@code entry}, so that the responses share socket writes with
   * its decisions. A read takes the ledger's lock, and so would stop that thread anyway.
   */
  void runAfterEntry(CompletableFuture<?> entry) {
    failUnanswered(entry.thenCompose(unused -> runInline()));
  }

  void runAfterReadIndex(CompletableFuture<?> readIndex) {
    failUnanswered(readIndex.thenCompose(unused -> runOnExecutor(reads)));
  }

  private CompletableFuture<Void> runInline() {
    long startNanos = System.nanoTime();
    int index = 0;
    while (index < reads.size() && System.nanoTime() - startNanos < MAX_INLINE_NANOS) {
      reads.get(index++).executeRead();
    }
    return runOnExecutor(reads.subList(index, reads.size()));
  }

  private CompletableFuture<Void> runOnExecutor(List<PendingRead<?>> remaining) {
    return remaining.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(
            () -> ResponseBatch.collectResponses(() -> remaining.forEach(PendingRead::executeRead)),
            executor);
  }

  private void failUnanswered(CompletableFuture<Void> execution) {
    execution.exceptionally(
        error -> {
          reads.forEach(read -> read.result().completeExceptionally(error));
          return null;
        });
  }
}
