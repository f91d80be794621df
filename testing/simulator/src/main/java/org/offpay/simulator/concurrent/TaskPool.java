package org.offpay.simulator.concurrent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A fixed pool of daemon threads. Its callers bound the number of queued tasks. */
public final class TaskPool implements Executor, AutoCloseable {
  private final ExecutorService executor;
  private final int threadCount;

  /** A blocking task for one index. */
  public interface IndexedTask {
    void runTask(int index) throws IOException;
  }

  public TaskPool(String name, int threadCount) {
    this.threadCount = threadCount;
    executor =
        Executors.newFixedThreadPool(
            threadCount,
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              return thread;
            });
  }

  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /**
   * Runs {@code task} for each index below {@code count}, and returns when all end or one fails.
   */
  public void runForEach(int count, IndexedTask task) {
    TaskWindow window = new TaskWindow(2 * threadCount);
    IntStream.range(0, count)
        .forEach(
            index ->
                window.addTask(
                    CompletableFuture.runAsync(
                        () -> {
                          try {
                            task.runTask(index);
                          } catch (IOException e) {
                            throw new UncheckedIOException(e);
                          }
                        },
                        this)));
    window.awaitTasks();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
