package org.offpay.ledgerclient.shard;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.transport.Scheduler;

/**
 * An estimate of one node's wall clock, on which all clients dispatch at the same instants even if
 * their own clocks differ. Nothing else depends on it. Runs on the client's scheduler.
 */
final class ReferenceClock {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<NodeStatus>> statusReader;

  /** The node's wall clock minus this process's. */
  private long offsetNanos;

  private long maxRoundTripNanos = Long.MAX_VALUE;
  private long nextProbeNanos;

  ReferenceClock(Scheduler scheduler, Supplier<CompletableFuture<NodeStatus>> statusReader) {
    this.scheduler = scheduler;
    this.statusReader = statusReader;
    nextProbeNanos = scheduler.getNowNanos();
  }

  long getNowNanos() {
    return getLocalNanos() + offsetNanos;
  }

  /** Asks the node for its time after {@code delayNanos}, at most once a second. */
  void probeIfDue(long delayNanos) {
    long nowNanos = scheduler.getNowNanos();
    if (nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      scheduler.scheduleTask(this::sendProbe, delayNanos);
    }
  }

  private void sendProbe() {
    long startNanos = scheduler.getNowNanos();
    statusReader
        .get()
        .thenAccept(status -> recordResponse(status, scheduler.getNowNanos() - startNanos));
  }

  /** The error is up to half the round trip, so a slow response only raises the limit for that. */
  private void recordResponse(NodeStatus status, long roundTripNanos) {
    if (status.wallClockNanos() != 0 && roundTripNanos <= maxRoundTripNanos) {
      offsetNanos = status.wallClockNanos() + roundTripNanos / 2 - getLocalNanos();
    }
    maxRoundTripNanos = Math.min(maxRoundTripNanos, roundTripNanos) * 5 / 4 + 1;
  }

  private long getLocalNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, scheduler.getWallClockTime());
  }
}
