package org.offpay.transport;

import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Detects an event loop that has stopped running tasks. Thread-safe and non-blocking. */
final class EventLoopWatchdog {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventExecutorGroup eventLoops;
  private final List<Future<?>> probes = new ArrayList<>();
  private long probeStartNanos = System.nanoTime();

  EventLoopWatchdog(EventExecutorGroup eventLoops) {
    this.eventLoops = eventLoops;
  }

  /** Call it periodically, because it also starts the probes. */
  synchronized boolean isStalled() {
    long ageNanos = System.nanoTime() - probeStartNanos;
    probes.removeIf(Future::isDone);
    if (!probes.isEmpty()) {
      return ageNanos >= TIMEOUT_NANOS;
    }
    if (ageNanos >= PROBE_INTERVAL_NANOS && !eventLoops.isShuttingDown()) {
      probeStartNanos += ageNanos;
      eventLoops.forEach(eventLoop -> probes.add(eventLoop.submit(() -> {})));
    }
    return false;
  }
}
