package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.PacketKey;

/**
 * Remembers refused packets in a set-associative table. When one returns, it goes before younger
 * ones, is not opened to be refused again, and gets no second record in the overflow log. A
 * forgotten packet only counts as new. Not thread-safe.
 */
final class RefusalTable {
  static final int UNKNOWN_SHARD = -1;

  /** {@code isStored} is whether the overflow log has taken the packet. */
  record Refusal(int waitedSeconds, int shard, boolean isStored) {}

  static final Refusal NONE = new Refusal(0, UNKNOWN_SHARD, false);

  private static final int MIN_CAPACITY = 1 << 19;
  private static final int WAY_COUNT = 4;
  private static final int LIFETIME_SECONDS = 600;

  /** No other packet takes a slot for this long, which exceeds every {@code Retry-After}. */
  private static final int RESERVATION_SECONDS = 30;

  private final int capacity;

  /**
   * Pairs of 64 bits of digest and {@code second:i32 waited_seconds:u14 (shard + 1):u17
   * is_stored:u1} of its last refusal. Empty until the first.
   */
  private long[] slots = {};

  private int lastSecond;

  RefusalTable(int capacity) {
    this.capacity = Math.max(MIN_CAPACITY, capacity);
  }

  Refusal findRefusal(PacketKey key, long nowNanos) {
    // Without an overload, no lookup misses the processor's cache.
    if (slots.length == 0 || toSecond(nowNanos) - lastSecond > LIFETIME_SECONDS) {
      return NONE;
    }
    int slot = selectSlot(key, nowNanos);
    int ageSeconds = getAgeSeconds(slot, nowNanos);
    if (slots[slot] != key.first() || ageSeconds > LIFETIME_SECONDS) {
      return NONE;
    }
    int fields = (int) slots[slot + 1];
    return new Refusal(
        (fields >>> 18) + ageSeconds, ((fields >>> 1) & 0x1ffff) - 1, (fields & 1) != 0);
  }

  void storeRefusal(PacketKey key, Refusal refusal, long nowNanos) {
    slots = slots.length == 0 ? new long[2 * capacity] : slots;
    lastSecond = toSecond(nowNanos);
    int slot = selectSlot(key, nowNanos);
    if (slots[slot] == 0
        || slots[slot] == key.first()
        || getAgeSeconds(slot, nowNanos) > RESERVATION_SECONDS) {
      slots[slot] = key.first();
      slots[slot + 1] =
          ((long) lastSecond << Integer.SIZE)
              | ((long) Math.min(LIFETIME_SECONDS, refusal.waitedSeconds()) << 18)
              | ((refusal.shard() + 1L) << 1)
              | (refusal.isStored() ? 1 : 0);
    }
  }

  private int getAgeSeconds(int slot, long nowNanos) {
    return toSecond(nowNanos) - (int) (slots[slot + 1] >> Integer.SIZE);
  }

  /** Returns the slot that holds {@code key}, or else the least recently used one of its set. */
  private int selectSlot(PacketKey key, long nowNanos) {
    int firstSlot = 2 * WAY_COUNT * Math.floorMod(key.second(), capacity / WAY_COUNT);
    int selectedSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + 2 * WAY_COUNT; slot += 2) {
      if (slots[slot] == key.first() || slots[slot] == 0) {
        return slot;
      }
      boolean isOlder = getAgeSeconds(slot, nowNanos) > getAgeSeconds(selectedSlot, nowNanos);
      selectedSlot = isOlder ? slot : selectedSlot;
    }
    return selectedSlot;
  }

  private static int toSecond(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(nanos);
  }
}
