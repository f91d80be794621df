package org.offpay.storage.engine;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOSupplier;

/**
 * One thread that runs disk writes in order, and none after the store has failed. Callers bound its
 * queue by waiting for their earlier writes.
 */
public final class BackgroundWriter implements AutoCloseable {
  /** A write to disk. */
  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  private final ExecutorService executor;
  private final StoreHealth health;

  public BackgroundWriter(String threadName, StoreHealth health) {
    this.health = health;
    executor =
        Executors.newSingleThreadExecutor(
            task -> {
              Thread thread = new Thread(task, threadName);
              thread.setDaemon(true);
              return thread;
            });
  }

  /** Queues {@code write}; {@code operation} names it in the message of a failure. */
  public CompletableFuture<Void> submitWrite(String operation, Write write) {
    return submitCall(
        operation,
        () -> {
          write.run();
          return null;
        });
  }

  /** Queues a write that has a result. */
  public <T> CompletableFuture<T> submitCall(String operation, IOSupplier<T> write) {
    health.requireHealthy();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            health.requireHealthy();
            return write.get();
          } catch (IOException | RuntimeException | Error e) {
            throw health.recordFailure(operation, e);
          }
        },
        executor);
  }

  /** Blocks until a submitted write has ended, and throws if the store has failed. */
  public void awaitWrite(CompletableFuture<Void> write) {
    write.exceptionally(recordedFailure -> null).join();
    health.requireHealthy();
  }

  /** Waits for the queued writes and ends the thread. */
  @Override
  public void close() {
    CompletableFuture.runAsync(executor::shutdown, executor).join();
  }
}
