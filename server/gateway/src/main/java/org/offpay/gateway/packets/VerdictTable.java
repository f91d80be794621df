package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.PacketKey;
import org.offpay.protocol.Verdict;

/**
 * A fixed-size cache of encoded verdicts. Entries are appended to rings outside the heap, so a
 * store writes sequentially and the garbage collector never copies them. Thread-safe.
 *
 * <p>An entry is found only under the {@code generation} that stored it, which callers advance when
 * a key is revoked.
 */
final class VerdictTable {
  /** Bounds how long a verdict outlives the retirement of its payment. */
  static final long VERDICT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int STRIPE_BITS = 3;
  private static final int WAY_COUNT = 8;

  // An entry is its digest, generation, store time and verdict.
  private static final int GENERATION_OFFSET = PacketKey.LENGTH;
  private static final int TIME_OFFSET = GENERATION_OFFSET + Short.BYTES;
  private static final int VERDICT_OFFSET = TIME_OFFSET + Long.BYTES;
  private static final int ENTRY_BYTES = VERDICT_OFFSET + Verdict.LENGTH;
  private static final int ABSENT = -1;

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final int ringSize;
  private final int setCount;

  VerdictTable(int capacity) {
    ringSize = Math.max(WAY_COUNT, capacity / stripes.length);
    // Half full, so that a set rarely overflows.
    setCount = 2 * ringSize / WAY_COUNT;
    Arrays.setAll(stripes, index -> new Stripe());
  }

  byte @Nullable [] findVerdict(PacketKey key, int generation, long nowNanos) {
    return selectStripe(key).findVerdict(key, generation, nowNanos);
  }

  void storeVerdict(PacketKey key, int generation, byte[] verdict, long nowNanos) {
    selectStripe(key).storeEntry(key, generation, verdict, nowNanos);
  }

  private Stripe selectStripe(PacketKey key) {
    return stripes[(int) (key.first() >>> (Long.SIZE - STRIPE_BITS))];
  }

  private final class Stripe {
    /** A set-associative index. A slot is 32 bits of digest and the number of its entry. */
    private final long[] slots = new long[setCount * WAY_COUNT];

    /** Allocated at once, because its page faults would stall an I/O thread under load. */
    private final ByteBuffer entries = ByteBuffer.allocateDirect(ringSize * ENTRY_BYTES);

    private final int[] slotsByEntry = new int[ringSize];
    private int nextEntry;

    synchronized byte @Nullable [] findVerdict(PacketKey key, int generation, long nowNanos) {
      int offset = findEntry(key);
      if (!isLive(offset, generation, nowNanos)) {
        return null;
      }
      byte[] verdict = new byte[Verdict.LENGTH];
      entries.get(offset + VERDICT_OFFSET, verdict);
      return verdict;
    }

    synchronized void storeEntry(PacketKey key, int generation, byte[] verdict, long nowNanos) {
      int existingOffset = findEntry(key);
      int offset = existingOffset == ABSENT ? allocateEntry(key) : existingOffset;
      entries
          .putLong(offset, key.first())
          .putLong(offset + Long.BYTES, key.second())
          .putLong(offset + 2 * Long.BYTES, key.third())
          .putLong(offset + 3 * Long.BYTES, key.fourth())
          .putShort(offset + GENERATION_OFFSET, (short) generation)
          .putLong(offset + TIME_OFFSET, nowNanos)
          .put(offset + VERDICT_OFFSET, verdict);
    }

    /** Compares the whole digest, because a slot may refer to an entry that has been reused. */
    private int findEntry(PacketKey key) {
      int firstSlot = getFirstSlot(key);
      for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
        int offset = (int) slots[slot] * ENTRY_BYTES;
        if ((int) (slots[slot] >>> Integer.SIZE) == getTag(key) && hasDigest(offset, key)) {
          return offset;
        }
      }
      return ABSENT;
    }

    private boolean hasDigest(int offset, PacketKey key) {
      return entries.getLong(offset) == key.first()
          && entries.getLong(offset + Long.BYTES) == key.second()
          && entries.getLong(offset + 2 * Long.BYTES) == key.third()
          && entries.getLong(offset + 3 * Long.BYTES) == key.fourth();
    }

    /** Reuses the oldest entry and frees its slot. A full set drops an arbitrary entry. */
    private int allocateEntry(PacketKey key) {
      int entry = nextEntry;
      nextEntry = (entry + 1) % ringSize;
      int previousSlot = slotsByEntry[entry];
      if ((int) slots[previousSlot] == entry) {
        slots[previousSlot] = 0;
      }
      int firstSlot = getFirstSlot(key);
      int selectedSlot = firstSlot + entry % WAY_COUNT;
      for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
        selectedSlot = slots[slot] == 0 ? slot : selectedSlot;
      }
      slots[selectedSlot] = ((long) getTag(key) << Integer.SIZE) | entry;
      slotsByEntry[entry] = selectedSlot;
      return entry * ENTRY_BYTES;
    }

    private boolean isLive(int offset, int generation, long nowNanos) {
      return offset != ABSENT
          && entries.getShort(offset + GENERATION_OFFSET) == (short) generation
          && nowNanos - entries.getLong(offset + TIME_OFFSET) < VERDICT_LIFETIME_NANOS;
    }

    private int getFirstSlot(PacketKey key) {
      return Math.floorMod((int) key.second(), setCount) * WAY_COUNT;
    }

    /** A tag is never 0, which marks an empty slot. */
    private static int getTag(PacketKey key) {
      return (int) key.third() | 1;
    }
  }
}
