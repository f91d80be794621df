package org.offpay.bench;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.transport.Futures;

/** Blocking tasks that run side by side. Closing interrupts those that are still running. */
public final class BackgroundTasks implements AutoCloseable {
  /** A task that may block and throw. */
  public interface Task {
    void run() throws Exception;
  }

  private final String name;
  private final ExecutorService executor;
  private final CompletionService<Boolean> completions;
  private int runningCount;

  public BackgroundTasks(String name) {
    this.name = name;
    executor = Executors.newCachedThreadPool(new DefaultThreadFactory("bench-" + name, true));
    completions = new ExecutorCompletionService<>(executor);
  }

  public void startTask(Task task) {
    runningCount++;
    completions.submit(
        () -> {
          task.run();
          return true;
        });
  }

  /** Waits until every task has ended, or throws as soon as one fails. */
  public void waitForAll() throws InterruptedException {
    try {
      for (; runningCount > 0; runningCount--) {
        completions.take().get();
      }
    } catch (ExecutionException exception) {
      throw new BenchmarkException("the " + name + " failed", Futures.unwrapError(exception));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
