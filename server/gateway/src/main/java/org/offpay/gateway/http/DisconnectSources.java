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

  /** A source stays heavy for longer, or a flood could avoid that by alternating its addresses. */
  private static final int HISTORY_HALF_LIFE_PERIODS = 60;

  private static final int MAX_SOURCE_COUNT = 65_536;

  private static final class Source {
    long recentBytes;
    long historyBytes;

    boolean isHeavy() {
      return historyBytes >= HEAVY_SOURCE_BYTES;
    }

    long countHeavyBytes() {
      return isHeavy() ? recentBytes : 0;
    }
  }

  private final LongSupplier clockNanos;
  private final long startNanos;

  /** By IPv4 address or 64-bit IPv6 prefix, in access order. */
  private final Map<Long, Source> sources = new LinkedHashMap<>(16, 0.75f, true);

  private long totalBytes;
  private long heavyBytes;
  private long decayedPeriod;

  DisconnectSources(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    startNanos = clockNanos.getAsLong();
  }

  synchronized void recordDisconnect(InetAddress address, long uploadBytes) {
    applyDecay();
    Source source = sources.computeIfAbsent(getSource(address), unused -> new Source());
    heavyBytes -= source.countHeavyBytes();
    source.recentBytes += uploadBytes;
    source.historyBytes += uploadBytes;
    heavyBytes += source.countHeavyBytes();
    totalBytes += uploadBytes;
    if (sources.size() > MAX_SOURCE_COUNT) {
      var eldest = sources.values().iterator();
      heavyBytes -= eldest.next().countHeavyBytes();
      eldest.remove();
    }
  }

  /**
   * Returns the share of the backlog that counts against a new connection from {@code address}: all
   * for a heavy source, and otherwise what the heavy sources have not caused.
   */
  synchronized double getBacklogShare(InetAddress address) {
    applyDecay();
    Source source = sources.get(getSource(address));
    return (source != null && source.isHeavy()) || heavyBytes < HEAVY_SOURCE_BYTES
        ? 1
        : 1 - (double) heavyBytes / totalBytes;
  }

  private void applyDecay() {
    long period = (clockNanos.getAsLong() - startNanos) / HALF_LIFE_NANOS;
    if (period == decayedPeriod) {
      return;
    }
    int recentShift = (int) Math.min(period - decayedPeriod, Long.SIZE - 1);
    int historyShift =
        (int)
            Math.min(
                period / HISTORY_HALF_LIFE_PERIODS - decayedPeriod / HISTORY_HALF_LIFE_PERIODS,
                Long.SIZE - 1);
    decayedPeriod = period;
    totalBytes >>= recentShift;
    heavyBytes = 0;
    for (Source source : sources.values()) {
      source.recentBytes >>= recentShift;
      source.historyBytes >>= historyShift;
      heavyBytes += source.countHeavyBytes();
    }
  }

  private static long getSource(InetAddress address) {
    return ByteBuffer.wrap(Arrays.copyOf(address.getAddress(), Long.BYTES)).getLong();
  }
}
