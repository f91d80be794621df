package org.offpay.gateway.http;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Attributes the recent uploads of disconnected clients to their networks, so that a backlog which
 * a few networks have caused closes the gateway only to those. Thread-safe.
 */
final class DisconnectSources {
  /** More than one relay's request, and less than the smallest backlog that closes connections. */
  private static final long HEAVY_SOURCE_BYTES = 512 << 10;

  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_SOURCE_COUNT = 4_096;

  private final LongSupplier clockNanos;

  /** By IPv4 address or 64-bit IPv6 prefix, in access order. */
  private final Map<Long, Long> bytesBySource = new LinkedHashMap<>(16, 0.75f, true);

  private long totalBytes;
  private long heavyBytes;
  private long lastDecayNanos;

  DisconnectSources(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    lastDecayNanos = clockNanos.getAsLong();
  }

  synchronized void recordDisconnect(InetAddress address, long uploadBytes) {
    applyDecay();
    long sourceBytes = bytesBySource.merge(getSource(address), uploadBytes, Long::sum);
    totalBytes += uploadBytes;
    heavyBytes += countHeavyBytes(sourceBytes) - countHeavyBytes(sourceBytes - uploadBytes);
    if (bytesBySource.size() > MAX_SOURCE_COUNT) {
      var eldest = bytesBySource.values().iterator();
      heavyBytes -= countHeavyBytes(eldest.next());
      eldest.remove();
    }
  }

  /**
   * Returns the share of the backlog that counts against a new connection from {@code address}: all
   * for a heavy source, and otherwise what the heavy sources have not caused.
   */
  synchronized double getBacklogShare(InetAddress address) {
    applyDecay();
    boolean isHeavy = bytesBySource.getOrDefault(getSource(address), 0L) >= HEAVY_SOURCE_BYTES;
    return isHeavy || heavyBytes == 0 ? 1 : 1 - (double) heavyBytes / totalBytes;
  }

  private void applyDecay() {
    long periodCount = (clockNanos.getAsLong() - lastDecayNanos) / HALF_LIFE_NANOS;
    if (periodCount > 0) {
      lastDecayNanos += periodCount * HALF_LIFE_NANOS;
      int shift = (int) Math.min(periodCount, Long.SIZE - 1);
      bytesBySource.replaceAll((source, byteCount) -> byteCount >> shift);
      totalBytes >>= shift;
      heavyBytes =
          bytesBySource.values().stream().mapToLong(DisconnectSources::countHeavyBytes).sum();
    }
  }

  private static long countHeavyBytes(long sourceBytes) {
    return sourceBytes >= HEAVY_SOURCE_BYTES ? sourceBytes : 0;
  }

  private static long getSource(InetAddress address) {
    return ByteBuffer.wrap(Arrays.copyOf(address.getAddress(), Long.BYTES)).getLong();
  }
}
