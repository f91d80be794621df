package org.offpay.gateway.packets;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.offpay.transport.Scheduler;

/**
 * Times round trips between two threads of the gateway, because shards only seem slow while those
 * lag. A pause of the process is no lag. Confined to {@code owner}.
 */
final class LagDetector {
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** With more, the oldest is late. A count, unlike a time, does not grow during a pause. */
  private static final int MAX_RUNNING_PROBES = 3;

  private final Scheduler owner;
  private final Executor peer;
  private int runningProbeCount;
  private boolean wasLastProbeLate;

  /** A pause makes one probe late, but not the next. */
  private boolean wereTwoProbesLate;

  LagDetector(Scheduler owner, Executor peer) {
    this.owner = owner;
    this.peer = peer;
  }

  boolean isLagging() {
    return wereTwoProbesLate || runningProbeCount > MAX_RUNNING_PROBES;
  }

  /** Call it every 100 ms. Without packets, it probes only until a lag has ended. */
  void startProbe(boolean hasPackets) {
    if (hasPackets || wasLastProbeLate) {
      long startNanos = owner.getNowNanos();
      runningProbeCount++;
      peer.execute(() -> owner.execute(() -> finishProbe(startNanos)));
    }
  }

  private void finishProbe(long startNanos) {
    boolean isLate = owner.getNowNanos() - startNanos > MAX_ROUND_TRIP_NANOS;
    runningProbeCount--;
    wereTwoProbesLate = isLate && wasLastProbeLate;
    wasLastProbeLate = isLate;
  }
}
