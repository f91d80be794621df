package org.offpay.node.replica;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Detects a read of the store that does not finish. The log may still commit meanwhile, so no other
 * check sees it. Thread-safe and non-blocking.
 */
final class ReadWatchdog {
  /** Shorter than the 8 s after which a gateway considers the shard unavailable. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nowNanos;
  private final AtomicLong nextTaskId = new AtomicLong();
  private final NavigableMap<Long, Long> submissionNanosByTaskId = new ConcurrentSkipListMap<>();

  ReadWatchdog(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Times each task from its submission, since another shard's reads may block all threads. */
  Executor watchExecutor(Executor executor) {
    return task -> {
      long taskId = nextTaskId.getAndIncrement();
      submissionNanosByTaskId.put(taskId, nowNanos.getAsLong());
      try {
        executor.execute(
            () -> {
              try {
                task.run();
              } finally {
                submissionNanosByTaskId.remove(taskId);
              }
            });
      } catch (RejectedExecutionException e) {
        submissionNanosByTaskId.remove(taskId);
        throw e;
      }
    };
  }

  boolean hasStalledRead() {
    Map.Entry<Long, Long> oldest = submissionNanosByTaskId.firstEntry();
    return oldest != null && nowNanos.getAsLong() - oldest.getValue() >= TIMEOUT_NANOS;
  }
}
