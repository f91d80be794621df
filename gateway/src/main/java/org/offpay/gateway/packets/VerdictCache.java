package org.offpay.gateway.packets;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;

/** Signed verdicts by packet digest. Thread-safe. */
final class VerdictCache {
  private record Entry(byte[] verdict, int generation) {}

  private final Cache<PacketDigest, Entry> entries;

  VerdictCache(int capacity) {
    entries =
        Caffeine.newBuilder().maximumSize(capacity).expireAfterWrite(Duration.ofMinutes(1)).build();
  }

  /** Returns the encoded verdict that was stored with the same {@code generation}, or null. */
  byte @Nullable [] findVerdict(PacketDigest digest, int generation) {
    Entry entry = entries.getIfPresent(digest);
    return entry == null || entry.generation() != generation ? null : entry.verdict();
  }

  void storeVerdict(PacketDigest digest, int generation, byte[] verdict) {
    entries.put(digest, new Entry(verdict, generation));
  }
}
