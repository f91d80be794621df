package org.offpay.admin.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs a blocking task for every shard concurrently. */
public final class ShardTasks {
  /** The work for one shard. */
  public interface ShardTask<T> {
    T runTask(int shard) throws IOException;
  }

  private ShardTasks() {}

  /** Waits for every task, then returns the results by shard or throws the first failure. */
  public static <T> List<T> runAll(int shardCount, int threadCount, ShardTask<T> task)
      throws IOException {
    List<Callable<T>> calls =
        IntStream.range(0, shardCount)
            .<Callable<T>>mapToObj(shard -> () -> task.runTask(shard))
            .toList();
    ExecutorService executor = Executors.newFixedThreadPool(Math.min(shardCount, threadCount));
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : executor.invokeAll(calls)) {
        results.add(result.get());
      }
      return results;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new CompletionException(e.getCause());
    } finally {
      executor.shutdownNow();
    }
  }
}
