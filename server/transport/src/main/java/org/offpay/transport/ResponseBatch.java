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

  private final Map<Executor, List<Runnable>> responsesByEventLoop = new HashMap<>();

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
      batch.responsesByEventLoop.forEach(
          (eventLoop, responses) -> execute(eventLoop, () -> responses.forEach(Runnable::run)));
    }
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

  private static void execute(Executor eventLoop, Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      // The transport is closed, and so are its connections.
    }
  }
}
