package org.offpay.simulator.result;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The uploads after coverage returned for all, in real time.
 *
 * @param uploadsBySecond packets answered in each second since the partitions left their barrier
 * @param latencyHistogram a compressed HdrHistogram of microseconds, with one value for each packet
 */
public record StormResult(long durationMillis, long[] uploadsBySecond, byte[] latencyHistogram) {
  static StormResult create(long durationMillis, long[] uploadsBySecond, Histogram latencyMicros) {
    ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
    int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
    return new StormResult(durationMillis, uploadsBySecond, Arrays.copyOf(buffer.array(), length));
  }

  public Histogram decodeLatencyMicros() {
    try {
      Histogram histogram =
          Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(latencyHistogram), 0);
      histogram.setAutoResize(true);
      return histogram;
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("latency_histogram is damaged: " + e.getMessage(), e);
    }
  }

  StormResult mergeWith(StormResult other) {
    long[] sums =
        Arrays.copyOf(
            uploadsBySecond, Math.max(uploadsBySecond.length, other.uploadsBySecond.length));
    for (int second = 0; second < other.uploadsBySecond.length; second++) {
      sums[second] += other.uploadsBySecond[second];
    }
    Histogram latencyMicros = decodeLatencyMicros();
    latencyMicros.add(other.decodeLatencyMicros());
    return create(Math.max(durationMillis, other.durationMillis), sums, latencyMicros);
  }
}
