package org.offpay.simulator.result;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Collects a {@link StormResult}, from its construction on. Thread-safe. */
public final class StormRecorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final long startNanos = System.nanoTime();
  private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private long[] uploadsBySecond = {};
  private long durationMillis;

  /** Records the answer to a request that was due at {@code dueNanos}. */
  public synchronized void recordAnswer(long dueNanos, int packetCount) {
    long nowNanos = System.nanoTime();
    durationMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    int second = (int) TimeUnit.MILLISECONDS.toSeconds(durationMillis);
    if (second >= uploadsBySecond.length) {
      uploadsBySecond = Arrays.copyOf(uploadsBySecond, second + 1);
    }
    uploadsBySecond[second] += packetCount;
    latencyMicros.recordValueWithCount(
        TimeUnit.NANOSECONDS.toMicros(nowNanos - dueNanos), packetCount);
  }

  public synchronized StormResult createResult() {
    return StormResult.create(durationMillis, uploadsBySecond, latencyMicros);
  }
}
