package org.offpay.gateway.http;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Interrupt coalescing for one event loop. While events are frequent, a loop that has no work
 * sleeps for a fixed time instead of waking for the next event, because a wake-up with cold caches
 * costs as much as a request.
 */
final class PollCoalescer implements SelectStrategy {
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Four events for each sleep. A client that waits for each response cannot sustain that. */
  private static final long MAX_EVENT_INTERVAL_NANOS = SLEEP_NANOS / 4;

  private final LongSupplier clockNanos;
  private final LongConsumer sleeper;
  private long windowStartNanos;
  private long eventCount;
  private boolean isCoalescing;

  PollCoalescer() {
    this(System::nanoTime, LockSupport::parkNanos);
  }

  PollCoalescer(LongSupplier clockNanos, LongConsumer sleeper) {
    this.clockNanos = clockNanos;
    this.sleeper = sleeper;
    windowStartNanos = clockNanos.getAsLong();
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    updateWindow();
    if (!isCoalescing && !hasTasks) {
      // The wait ends with at least one event.
      eventCount++;
      return SELECT;
    }
    int readyCount = poll.get();
    if (readyCount == 0 && !hasTasks) {
      sleeper.accept(SLEEP_NANOS);
      readyCount = poll.get();
    }
    eventCount += readyCount;
    return readyCount;
  }

  private void updateWindow() {
    long elapsedNanos = clockNanos.getAsLong() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isCoalescing = eventCount * MAX_EVENT_INTERVAL_NANOS >= elapsedNanos;
      windowStartNanos += elapsedNanos;
      eventCount = 0;
    }
  }
}
