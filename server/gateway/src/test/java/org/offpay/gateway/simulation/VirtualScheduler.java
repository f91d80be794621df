package org.offpay.gateway.simulation;

import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.offpay.transport.Scheduler;

/** Runs every task of a simulation on the test's thread, in the order of virtual time. */
public final class VirtualScheduler implements Scheduler {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long eventCount;

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public Instant getWallClockTime() {
    return Instant.ofEpochSecond(1_800_000_000, nowNanos);
  }

  @Override
  public void scheduleTask(Runnable task, long delayNanos) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  void scheduleAfterMillis(long delayMillis, Runnable task) {
    scheduleTask(task, TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }

  public void runForSeconds(int seconds) {
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }
}
