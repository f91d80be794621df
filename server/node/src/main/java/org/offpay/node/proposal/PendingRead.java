package org.offpay.node.proposal;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A read that waits for proof that this replica is current. */
record PendingRead<T>(Supplier<T> read, CompletableFuture<T> result) {
  void executeRead() {
    try {
      result.complete(read.get());
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
