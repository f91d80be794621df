package org.offpay.node.proposal;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A read that waits for proof that this replica is current. */
record PendingRead<T>(Supplier<T> read, CompletableFuture<T> result) {
  /** Runs the read, and returns the action that passes its outcome to the caller. */
  Runnable executeRead() {
    try {
      T value = read.get();
      return () -> result.complete(value);
    } catch (RuntimeException e) {
      return () -> result.completeExceptionally(e);
    }
  }
}
