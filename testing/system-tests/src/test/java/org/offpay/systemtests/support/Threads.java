package org.offpay.systemtests.support;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs blocking client calls side by side. */
public final class Threads {
  /** The work of one thread. */
  public interface Task<T> {
    T call(int threadIndex) throws Exception;
  }

  private Threads() {}

  /** Runs {@code task} on {@code threadCount} threads, and returns the results in their order. */
  public static <T> List<T> callConcurrently(int threadCount, Task<T> task)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<T>> futures =
          IntStream.range(0, threadCount)
              .mapToObj(index -> executor.submit(() -> task.call(index)))
              .toList();
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }
}
