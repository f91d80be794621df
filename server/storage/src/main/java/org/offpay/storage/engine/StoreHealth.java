package org.offpay.storage.engine;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds the first failure of a store. Any thread records one, and the apply thread checks for it,
 * so an error in a background write or in a read stops the replica too.
 */
public final class StoreHealth {
  private final AtomicReference<@Nullable StorageException> failure = new AtomicReference<>();

  /** Records that {@code operation} failed and returns the exception to throw. */
  public StorageException recordFailure(String operation, Throwable cause) {
    StorageException exception =
        cause instanceof StorageException known
            ? known
            : new StorageException("cannot " + operation, cause);
    failure.compareAndSet(null, exception);
    return exception;
  }

  /** Makes every later {@link #requireHealthy} fail, which aborts scans and queued writes. */
  public void markClosed() {
    failure.compareAndSet(null, new StorageException("the store is closed"));
  }

  /** Throws the recorded failure, if any. */
  public void requireHealthy() {
    StorageException exception = failure.get();
    if (exception != null) {
      throw exception;
    }
  }
}
