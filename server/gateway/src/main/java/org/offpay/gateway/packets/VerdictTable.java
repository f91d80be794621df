package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;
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
  static final int VERDICT_LIFETIME_MILLIS = 60_000;

  private static final int STRIPE_BITS = 3;
  private static final int WAY_COUNT = 8;

  // An entry is its digest, generation, store time and verdict.
  private static final int GENERATION_OFFSET = PacketDigest.LENGTH;
  private static final int TIME_OFFSET = GENERATION_OFFSET + Short.BYTES;
  private static final int VERDICT_OFFSET = TIME_OFFSET + Long.BYTES;
  private static final int ENTRY_BYTES = VERDICT_OFFSET + Verdict.LENGTH;
  private static final int ABSENT = -1;

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final int ringSize;
  private final int setCount;
  private final LongSupplier clockMillis;

  VerdictTable(int capacity, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    ringSize = Math.max(WAY_COUNT, capacity / stripes.length);
    // Half full, so that a set rarely overflows.
    setCount = 2 * ringSize / WAY_COUNT;
    Arrays.setAll(stripes, index -> new Stripe());
  }

  byte @Nullable [] findVerdict(PacketDigest digest, int generation) {
    ByteBuffer key = ByteBuffer.wrap(digest.toBytes());
    return selectStripe(key).findVerdict(key, generation);
  }

  void storeVerdict(PacketDigest digest, int generation, byte[] verdict) {
    ByteBuffer key = ByteBuffer.wrap(digest.toBytes());
    selectStripe(key).storeEntry(key, generation, verdict);
  }

  private Stripe selectStripe(ByteBuffer key) {
    return stripes[key.getInt(0) >>> (Integer.SIZE - STRIPE_BITS)];
  }

  private final class Stripe {
    /** A set-associative index. A slot is 32 bits of digest and the number of its entry. */
    private final long[] slots = new long[setCount * WAY_COUNT];

    /** Allocated at once, because its page faults would stall an I/O thread under load. */
    private final ByteBuffer entries = ByteBuffer.allocateDirect(ringSize * ENTRY_BYTES);

    private final int[] slotsByEntry = new int[ringSize];
    private int nextEntry;

    synchronized byte @Nullable [] findVerdict(ByteBuffer key, int generation) {
      int offset = findEntry(key);
      if (!isLive(offset, generation)) {
        return null;
      }
      byte[] verdict = new byte[Verdict.LENGTH];
      entries.get(offset + VERDICT_OFFSET, verdict);
      return verdict;
    }

    synchronized void storeEntry(ByteBuffer key, int generation, byte[] verdict) {
      int existingOffset = findEntry(key);
      int offset = existingOffset == ABSENT ? allocateEntry(key) : existingOffset;
      entries
          .put(offset, key, 0, PacketDigest.LENGTH)
          .putShort(offset + GENERATION_OFFSET, (short) generation)
          .putLong(offset + TIME_OFFSET, clockMillis.getAsLong())
          .put(offset + VERDICT_OFFSET, verdict);
    }

    /** Compares the whole digest, because a slot may refer to an entry that has been reused. */
    private int findEntry(ByteBuffer key) {
      int firstSlot = getFirstSlot(key);
      for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
        int offset = (int) slots[slot] * ENTRY_BYTES;
        if ((int) (slots[slot] >>> Integer.SIZE) == getTag(key) && hasDigest(offset, key)) {
          return offset;
        }
      }
      return ABSENT;
    }

    private boolean hasDigest(int offset, ByteBuffer key) {
      long difference = 0;
      for (int index = 0; index < PacketDigest.LENGTH; index += Long.BYTES) {
        difference |= entries.getLong(offset + index) ^ key.getLong(index);
      }
      return difference == 0;
    }

    /** Reuses the oldest entry and frees its slot. A full set drops an arbitrary entry. */
    private int allocateEntry(ByteBuffer key) {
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

    private boolean isLive(int offset, int generation) {
      return offset != ABSENT
          && entries.getShort(offset + GENERATION_OFFSET) == (short) generation
          && clockMillis.getAsLong() - entries.getLong(offset + TIME_OFFSET)
              < VERDICT_LIFETIME_MILLIS;
    }

    private int getFirstSlot(ByteBuffer key) {
      return Math.floorMod(key.getInt(Integer.BYTES), setCount) * WAY_COUNT;
    }

    /** A tag is never 0, which marks an empty slot. */
    private static int getTag(ByteBuffer key) {
      return key.getInt(Long.BYTES) | 1;
    }
  }
}
