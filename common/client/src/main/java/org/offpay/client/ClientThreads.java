package org.offpay.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The daemon threads on which a blocking call runs its concurrent attempts. */
final class ClientThreads {
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "offpay-client");
            thread.setDaemon(true);
            return thread;
          });

  private ClientThreads() {}

  /** Waits for {@code task}, and returns its result or throws its exception. */
  static <R> R awaitResult(Future<R> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      throw reportInterruption();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IllegalStateException("a call to a gateway failed", e.getCause());
    }
  }

  /** Keeps the thread's interrupt status, and returns the exception to throw. */
  static InterruptedIOException reportInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for a gateway");
  }
}
