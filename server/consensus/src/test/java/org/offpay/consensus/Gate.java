package org.offpay.consensus;

import java.util.concurrent.CompletableFuture;

/** Blocks threads while it is closed. */
final class Gate {
  private volatile CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);

  void close() {
    opening = new CompletableFuture<>();
  }

  void open() {
    opening.complete(null);
  }

  void awaitOpen() {
    opening.join();
  }
}
