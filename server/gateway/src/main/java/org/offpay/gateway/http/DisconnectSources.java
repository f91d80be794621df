package org.offpay.gateway.http;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Attributes the recent uploads of disconnected clients to their networks, so that a backlog which
 * a few networks have caused closes the gateway only to those. Thread-safe.
 *
 * <p>An address's <em>tier</em> is the index of its narrowest heavy prefix, or the highest if it
 * has none. An upload counts against its own tier and the lower ones. So each tier can add only one
 * limit to the backlog, however many addresses become heavy.
 */
final class DisconnectSources {
  /** More than one relay's request, and less than the smallest backlog that closes connections. */
  private static final long HEAVY_ADDRESS_BYTES = 512 << 10;

  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A prefix stays heavy for longer, or a flood could avoid that by alternating its addresses. */
  private static final int HISTORY_HALF_LIFE_PERIODS = 60;

  private static final int MAX_PREFIX_COUNT = 65_536;

  private record Prefix(boolean isIpv4, long bits) {}

  /** The bytes of the most recently used prefixes of one length. */
  private static final class PrefixTable {
    final int ipv4Length;
    final int ipv6Length;
    final long heavyBytes;
    final Map<Prefix, Long> bytesByPrefix = new LinkedHashMap<>(16, 0.75f, true);

    PrefixTable(int ipv4Length, int ipv6Length, long heavyBytes) {
      this.ipv4Length = ipv4Length;
      this.ipv6Length = ipv6Length;
      this.heavyBytes = heavyBytes;
    }

    void addBytes(InetAddress address, long byteCount) {
      bytesByPrefix.merge(getPrefix(address), byteCount, Long::sum);
      if (bytesByPrefix.size() > MAX_PREFIX_COUNT) {
        bytesByPrefix.remove(bytesByPrefix.keySet().iterator().next());
      }
    }

    boolean isHeavy(InetAddress address) {
      return bytesByPrefix.getOrDefault(getPrefix(address), 0L) >= heavyBytes;
    }

    private Prefix getPrefix(InetAddress address) {
      boolean isIpv4 = address instanceof Inet4Address;
      long bits = ByteBuffer.wrap(Arrays.copyOf(address.getAddress(), Long.BYTES)).getLong();
      return new Prefix(isIpv4, bits >>> (Long.SIZE - (isIpv4 ? ipv4Length : ipv6Length)));
    }
  }

  private final List<PrefixTable> tables =
      List.of(
          new PrefixTable(32, 64, HEAVY_ADDRESS_BYTES),
          new PrefixTable(24, 48, 4 * HEAVY_ADDRESS_BYTES),
          new PrefixTable(16, 32, 16 * HEAVY_ADDRESS_BYTES));

  /** Each element includes the uploads of the higher tiers. */
  private final long[] recentBytesByTier = new long[tables.size() + 1];

  private final LongSupplier clockNanos;
  private final long startNanos;
  private long decayedPeriod;

  DisconnectSources(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    startNanos = clockNanos.getAsLong();
  }

  synchronized void recordDisconnect(InetAddress address, long uploadBytes) {
    applyDecay();
    tables.forEach(table -> table.addBytes(address, uploadBytes));
    for (int tier = findTier(address); tier >= 0; tier--) {
      recentBytesByTier[tier] += uploadBytes;
    }
  }

  /** Returns the share of the backlog that counts against a new connection from {@code address}. */
  synchronized double getBacklogShare(InetAddress address) {
    applyDecay();
    return recentBytesByTier[0] < HEAVY_ADDRESS_BYTES
        ? 1
        : (double) recentBytesByTier[findTier(address)] / recentBytesByTier[0];
  }

  private int findTier(InetAddress address) {
    int tier = 0;
    while (tier < tables.size() && !tables.get(tier).isHeavy(address)) {
      tier++;
    }
    return tier;
  }

  private void applyDecay() {
    long period = (clockNanos.getAsLong() - startNanos) / HALF_LIFE_NANOS;
    int recentShift = (int) Math.min(period - decayedPeriod, Long.SIZE - 1);
    int historyShift =
        (int)
            Math.min(
                period / HISTORY_HALF_LIFE_PERIODS - decayedPeriod / HISTORY_HALF_LIFE_PERIODS,
                Long.SIZE - 1);
    decayedPeriod = period;
    Arrays.setAll(recentBytesByTier, tier -> recentBytesByTier[tier] >> recentShift);
    if (historyShift > 0) {
      tables.forEach(
          table ->
              table.bytesByPrefix.replaceAll((prefix, byteCount) -> byteCount >> historyShift));
    }
  }
}
