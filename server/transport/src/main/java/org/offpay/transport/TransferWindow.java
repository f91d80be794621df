package org.offpay.transport;

import java.util.concurrent.TimeUnit;

/**
 * How many chunks of a bulk transfer may be in flight: enough to fill the path, and so few that
 * other calls on the connection wait only {@link #QUEUE_DELAY_NANOS} behind them.
 *
 * <p>As in FAST TCP, the window follows the delay. A chunk that was one of {@code n} in flight and
 * took {@code t} shows a rate of {@code n / t}. The window is that rate times the shortest round
 * trip plus the permitted delay. Not thread-safe.
 */
public final class TransferWindow {
  static final long QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int maxChunkCount;
  private int chunkCount = 1;
  private long minRoundTripNanos = Long.MAX_VALUE;

  public TransferWindow(int maxChunkCount) {
    this.maxChunkCount = maxChunkCount;
  }

  public int getChunkCount() {
    return chunkCount;
  }

  /** {@code inFlightCount} is the number of unanswered chunks at the request, with this one. */
  public void recordResponse(int inFlightCount, long roundTripNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    long permittedNanos = minRoundTripNanos + QUEUE_DELAY_NANOS;
    double targetCount = (double) inFlightCount * permittedNanos / Math.max(1, roundTripNanos);
    if (roundTripNanos > permittedNanos) {
      chunkCount = Math.max(1, Math.min(chunkCount, (int) targetCount));
    } else if (targetCount > chunkCount) {
      // At most one more for each response, which doubles the window in a round trip.
      chunkCount = Math.min(maxChunkCount, chunkCount + 1);
    }
  }
}
