package org.offpay.gateway.http;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs long tasks on an event loop, one in each iteration, so that all sockets are served between
 * any two. Confined to the event loop.
 */
final class DeferredTasks implements Executor {
  private final EventLoop eventLoop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  DeferredTasks(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public void execute(Runnable task) {
    if (tasks.isEmpty()) {
      scheduleNextTask();
    }
    tasks.add(task);
  }

  /** Unlike an executed task, a scheduled one runs only after the next poll. */
  private void scheduleNextTask() {
    eventLoop.schedule(this::runNextTask, 0, TimeUnit.NANOSECONDS);
  }

  private void runNextTask() {
    Runnable task = tasks.remove();
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
    task.run();
  }
}
