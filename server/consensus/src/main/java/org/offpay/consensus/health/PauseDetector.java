package org.offpay.consensus.health;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.jraft.JraftThreads;

/**
 * Measures how long this process could not run, whether it was stopped, throttled or collecting
 * garbage, by how late a timer fires. Thread-safe.
 */
final class PauseDetector {
  static final long TICK_MILLIS = 50;
  private static final long MIN_PAUSE_MILLIS = 25;
  private static final long WINDOW_MILLIS = 2_000;

  /** So that one pause, however long, does not make a process look slow. */
  private static final long MAX_COUNTED_PAUSE_MILLIS = 300;

  /** A process that is paused all the time counts as this slow. */
  private static final long FULL_DELAY_MILLIS = 500;

  static final PauseDetector PROCESS = startForProcess();

  private record Pause(long endMillis, long durationMillis) {}

  private final Deque<Pause> pauses = new ArrayDeque<>();
  private long lastTickMillis;

  PauseDetector(long nowMillis) {
    lastTickMillis = nowMillis;
  }

  static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Returns the delay that stands for the paused share of the last window. */
  synchronized long getDelayMillis(long nowMillis) {
    recordTick(nowMillis); // After a pause, the caller may run before the timer.
    return pauses.stream().mapToLong(Pause::durationMillis).sum()
        * FULL_DELAY_MILLIS
        / WINDOW_MILLIS;
  }

  synchronized void recordTick(long nowMillis) {
    long lateMillis = nowMillis - lastTickMillis - TICK_MILLIS;
    if (lateMillis > MIN_PAUSE_MILLIS) {
      pauses.addLast(new Pause(nowMillis, Math.min(lateMillis, MAX_COUNTED_PAUSE_MILLIS)));
    }
    lastTickMillis = Math.max(lastTickMillis, nowMillis);
    pauses.removeIf(pause -> nowMillis - pause.endMillis() >= WINDOW_MILLIS);
  }

  private static PauseDetector startForProcess() {
    PauseDetector detector = new PauseDetector(getMonotonicMillis());
    JraftThreads.SCHEDULER.scheduleAtFixedRate(
        () -> detector.recordTick(getMonotonicMillis()),
        JraftThreads.getTickDelayNanos(TICK_MILLIS),
        TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS),
        TimeUnit.NANOSECONDS);
    return detector;
  }
}
