package org.offpay.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Holds back the responses of the calls that one thread completes in a row. Each I/O thread then
 * wakes once for all of them, and each connection gets one write.
 */
public final class ResponseBatch {
  private static final ThreadLocal<ResponseBatch> CURRENT = new ThreadLocal<>();

  /** Bounds how many tasks a slow one delays, and lets a large batch use several threads. */
  private static final int MAX_GROUP_TASK_COUNT = 8;

  private final Map<Executor, List<Runnable>> responsesByEventLoop = new HashMap<>();
  private final Map<Executor, List<Runnable>> tasksByPool = new HashMap<>();

  private ResponseBatch() {}

  /** Runs {@code producer}, and then sends the responses of the calls that it has completed. */
  public static void collectResponses(Runnable producer) {
    if (CURRENT.get() != null) {
      producer.run();
      return;
    }
    ResponseBatch batch = new ResponseBatch();
    CURRENT.set(batch);
    try {
      producer.run();
    } finally {
      CURRENT.set(null);
      batch.tasksByPool.forEach(ResponseBatch::startGroup);
      batch.responsesByEventLoop.forEach(
          (eventLoop, responses) -> execute(eventLoop, () -> responses.forEach(Runnable::run)));
    }
  }

  /**
   * Returns an executor that runs the tasks of one batch in a row on {@code pool}, as another
   * batch. Once {@code pool} is shut down, they are dropped.
   */
  public static Executor groupTasks(Executor pool) {
    return task -> {
      ResponseBatch batch = CURRENT.get();
      if (batch == null) {
        pool.execute(task);
        return;
      }
      List<Runnable> group = batch.tasksByPool.computeIfAbsent(pool, unused -> new ArrayList<>());
      group.add(task);
      if (group.size() == MAX_GROUP_TASK_COUNT) {
        batch.tasksByPool.remove(pool);
        startGroup(pool, group);
      }
    };
  }

  /** Runs {@code response} on {@code eventLoop}, after the calling thread's batch if it has one. */
  static void submitResponse(Executor eventLoop, Runnable response) {
    ResponseBatch batch = CURRENT.get();
    if (batch == null) {
      execute(eventLoop, response);
    } else {
      batch
          .responsesByEventLoop
          .computeIfAbsent(eventLoop, unused -> new ArrayList<>())
          .add(response);
    }
  }

  private static void startGroup(Executor pool, List<Runnable> tasks) {
    execute(pool, () -> collectResponses(() -> tasks.forEach(Runnable::run)));
  }

  private static void execute(Executor eventLoop, Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      // The transport is closed, and so are its connections.
    }
  }
}
