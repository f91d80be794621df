package org.offpay.gateway.http;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Interrupt coalescing for one event loop. While events are frequent, a loop that has no work
 * sleeps for a fixed time instead of waking for the next event, because a wake-up with cold caches
 * costs as much as a request.
 *
 * <p>It continues only while the sleeps collect several events each. A client that waits for each
 * response also causes frequent events, but only one in a sleep.
 */
public final class PollCoalescer implements SelectStrategy {
  private static final FastThreadLocal<PollCoalescer> CURRENT = new FastThreadLocal<>();

  /** A sequential client loses one sleep in each window. */
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MIN_EVENTS_PER_SLEEP = 2;

  /** Lets coalescing outlast a gap of ten sleeps in the traffic. */
  private static final int MAX_SURPLUS_EVENT_COUNT = 10 * MIN_EVENTS_PER_SLEEP;

  private final long sleepNanos;
  private final LongSupplier clockNanos;
  private final LongConsumer sleeper;
  private long windowStartNanos;
  private long windowEventCount;
  private boolean isCoalescing;

  /** The events that the sleeps have collected beyond their minimum. */
  private long surplusEventCount;

  private boolean hasJustSlept;

  PollCoalescer(Duration sleepTime, LongSupplier clockNanos, LongConsumer sleeper) {
    sleepNanos = sleepTime.toNanos();
    this.clockNanos = clockNanos;
    this.sleeper = sleeper;
    windowStartNanos = clockNanos.getAsLong();
  }

  /**
   * Counts an event of the calling event loop that its poll cannot see, such as each of the
   * datagrams that one socket has queued.
   */
  public static void countEvent() {
    PollCoalescer coalescer = CURRENT.get();
    if (coalescer != null) {
      coalescer.addEvents(1);
    }
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    updateMode();
    if (!isCoalescing && !hasTasks) {
      // The wait ends with at least one event.
      addEvents(1);
      return SELECT;
    }
    int readyCount = poll.get();
    if (readyCount == 0 && !hasTasks) {
      sleeper.accept(sleepNanos);
      hasJustSlept = true;
      readyCount = poll.get();
    }
    addEvents(readyCount);
    return readyCount;
  }

  private void addEvents(int eventCount) {
    windowEventCount += eventCount;
    surplusEventCount += hasJustSlept ? eventCount : 0;
  }

  private void updateMode() {
    if (hasJustSlept) {
      hasJustSlept = false;
      surplusEventCount =
          Math.min(MAX_SURPLUS_EVENT_COUNT, surplusEventCount - MIN_EVENTS_PER_SLEEP);
      isCoalescing = surplusEventCount >= 0;
      startWindow();
    } else if (!isCoalescing) {
      long elapsedNanos = clockNanos.getAsLong() - windowStartNanos;
      if (elapsedNanos >= WINDOW_NANOS) {
        isCoalescing = windowEventCount * sleepNanos >= MIN_EVENTS_PER_SLEEP * elapsedNanos;
        surplusEventCount = 0;
        startWindow();
      }
    }
  }

  private void startWindow() {
    CURRENT.set(this);
    windowStartNanos = clockNanos.getAsLong();
    windowEventCount = 0;
  }
}
