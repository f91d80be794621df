package org.offpay.node.replica;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Detects a read of the store that does not finish. The log may still commit meanwhile, so no other
 * check sees it. Thread-safe and non-blocking.
 */
final class ReadWatchdog {
  private final LongSupplier nowNanos;
  private final AtomicLong nextTaskId = new AtomicLong();

  /** For each executor, the deadlines of its unfinished tasks in nanoseconds, by task id. */
  private final List<NavigableMap<Long, Long>> deadlineMaps = new CopyOnWriteArrayList<>();

  ReadWatchdog(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Times each task from its submission, since another shard's reads may block all threads. */
  Executor watchExecutor(Executor executor, Duration timeout) {
    NavigableMap<Long, Long> deadlines = new ConcurrentSkipListMap<>();
    deadlineMaps.add(deadlines);
    return task -> {
      long taskId = nextTaskId.getAndIncrement();
      deadlines.put(taskId, nowNanos.getAsLong() + timeout.toNanos());
      try {
        executor.execute(
            () -> {
              try {
                task.run();
              } finally {
                deadlines.remove(taskId);
              }
            });
      } catch (RejectedExecutionException e) {
        deadlines.remove(taskId);
        throw e;
      }
    };
  }

  boolean hasStalledRead() {
    return deadlineMaps.stream()
        .map(NavigableMap::firstEntry)
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .anyMatch(deadlineNanos -> nowNanos.getAsLong() - deadlineNanos >= 0);
  }
}
