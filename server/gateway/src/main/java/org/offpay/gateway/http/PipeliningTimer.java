package org.offpay.gateway.http;

import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Bounds how long the input of one connection has waited behind its earlier requests. It runs from
 * the first byte that has to wait until the gateway has caught up with the socket. Confined to the
 * event loop, except for {@link #getWaitNanos}.
 */
final class PipeliningTimer {
  /** A client that pipelines without a pause delays expiry by this and one wait for the budget. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The event loop reads what has waited in a socket within this time. */
  private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long CHECK_INTERVAL_MILLIS = 100;

  private final ScheduledExecutorService eventLoop;
  private final Set<PipeliningTimer> runningTimers;
  private final BooleanSupplier hasWaitingInput;
  private volatile long startNanos;
  private volatile long maxAdmissionNanos;
  private volatile boolean isRunning;
  private long drainEndNanos;
  private boolean isCheckScheduled;

  /** {@code hasWaitingInput} tells whether input that has been read still awaits its handler. */
  PipeliningTimer(
      ScheduledExecutorService eventLoop,
      Set<PipeliningTimer> runningTimers,
      BooleanSupplier hasWaitingInput) {
    this.eventLoop = eventLoop;
    this.runningTimers = runningTimers;
    this.hasWaitingInput = hasWaitingInput;
  }

  long getWaitNanos() {
    return isRunning
        ? Math.min(MAX_WAIT_NANOS + maxAdmissionNanos, System.nanoTime() - startNanos)
        : 0;
  }

  void recordWaitingInput() {
    if (!isRunning) {
      startNanos = System.nanoTime();
      drainEndNanos = startNanos;
      maxAdmissionNanos = 0;
      isRunning = true;
      runningTimers.add(this);
      scheduleCheck();
    }
  }

  /** Notes that reading resumes after a stop, so the socket may hold input that is as old. */
  void recordResumption() {
    drainEndNanos = System.nanoTime() + DRAIN_NANOS;
  }

  /** Notes that an earlier request has waited {@code waitNanos} for the byte budget. */
  void recordAdmission(long waitNanos) {
    long previousNanos = maxAdmissionNanos;
    maxAdmissionNanos = Math.max(previousNanos, waitNanos);
  }

  void stopIfCaughtUp() {
    if (isRunning && System.nanoTime() - drainEndNanos >= 0 && !hasWaitingInput.getAsBoolean()) {
      isRunning = false;
      runningTimers.remove(this);
    }
  }

  private void scheduleCheck() {
    if (isRunning && !isCheckScheduled) {
      isCheckScheduled = true;
      eventLoop.schedule(
          () -> {
            isCheckScheduled = false;
            stopIfCaughtUp();
            scheduleCheck();
          },
          CHECK_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }
}
