package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells how long a request may have waited in its socket while this process was paused or
 * overloaded. Thread-safe.
 */
final class ArrivalTimeEstimator {
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A gap from this length on backdates for the minimum drain. Such gaps do not add up, because a
   * busy machine has many, and late payments would then settle without end.
   */
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  // The drain after a pause ends with its probe, but within these bounds.
  private static final long MIN_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(60);

  // An overloaded event loop reads this late, until this long after the last refusal.
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OVERLOAD_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_EARLIER_PAUSE_COUNT = 128;

  private record Pause(long startNanos, long drainEndNanos) {}

  /** Newest first. A request that was read in one's drain may still wait for the byte budget. */
  private final Deque<Pause> earlierPauses = new ArrayDeque<>();

  /** Its result completes once the event loops have read what is in their sockets at the call. */
  volatile Supplier<CompletableFuture<?>> inputProbe =
      () -> CompletableFuture.completedFuture(null);

  private CompletableFuture<?> probeResult = CompletableFuture.completedFuture(null);
  private volatile long overloadEndNanos;
  private long lastTickNanos;
  private long gapStartNanos;
  private long gapDrainEndNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;
  private long drainEndNanos;

  ArrivalTimeEstimator(long nowNanos) {
    lastTickNanos = nowNanos;
    gapStartNanos = nowNanos;
    gapDrainEndNanos = nowNanos;
    pauseStartNanos = nowNanos;
    pauseEndNanos = nowNanos;
    drainEndNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_DURATION_NANOS;
  }

  /** Returns whether the event loops are still reading what has arrived during a pause. */
  synchronized boolean isDraining(long nowNanos) {
    findEarliestArrivalNanos(nowNanos);
    return nowNanos - drainEndNanos < 0;
  }

  /** Returns the earliest arrival of a request that is read now. Call it several times a second. */
  long findEarliestArrivalNanos(long nowNanos) {
    return findEarliestArrivalNanos(nowNanos, 0);
  }

  /** The same for a request that the gateway has left unread for {@code unreadNanos}. */
  synchronized long findEarliestArrivalNanos(long nowNanos, long unreadNanos) {
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      if (lastTickNanos - drainEndNanos >= 0) {
        earlierPauses.addFirst(new Pause(pauseStartNanos, drainEndNanos));
        if (earlierPauses.size() > MAX_EARLIER_PAUSE_COUNT) {
          earlierPauses.removeLast();
        }
        pauseStartNanos = lastTickNanos;
      }
      pauseEndNanos = nowNanos;
      drainEndNanos = nowNanos + MIN_DRAIN_NANOS;
      probeResult = inputProbe.get();
    } else if (nowNanos - lastTickNanos >= MIN_GAP_NANOS) {
      gapStartNanos = lastTickNanos;
      gapDrainEndNanos = nowNanos + MIN_DRAIN_NANOS;
    }
    lastTickNanos += Math.max(0, nowNanos - lastTickNanos);
    if (!probeResult.isDone() && lastTickNanos - pauseEndNanos < MAX_DRAIN_NANOS) {
      drainEndNanos += Math.max(0, lastTickNanos + 1 - drainEndNanos);
    }
    long arrivalNanos =
        nowNanos - unreadNanos - (nowNanos - overloadEndNanos < 0 ? OVERLOAD_DELAY_NANOS : 0);
    if (nowNanos - gapDrainEndNanos < 0 && gapStartNanos - arrivalNanos < 0) {
      arrivalNanos = gapStartNanos;
    }
    if (arrivalNanos - pauseStartNanos > 0) {
      return arrivalNanos - drainEndNanos < 0 ? pauseStartNanos : arrivalNanos;
    }
    for (Pause pause : earlierPauses) {
      if (arrivalNanos - pause.startNanos() > 0) {
        return arrivalNanos - pause.drainEndNanos() < 0 ? pause.startNanos() : arrivalNanos;
      }
    }
    return arrivalNanos;
  }
}
