package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds at most one scheduled task. Confined to one event loop. */
final class LoopTimer {
  private final EventLoop eventLoop;
  private @Nullable Future<?> scheduledTask;

  LoopTimer(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Replaces the scheduled task. */
  void schedule(long delay, TimeUnit unit, Runnable task) {
    cancel();
    if (!eventLoop.isShuttingDown()) {
      scheduledTask = eventLoop.schedule(task, delay, unit);
    }
  }

  void cancel() {
    if (scheduledTask != null) {
      scheduledTask.cancel(false);
    }
  }
}
