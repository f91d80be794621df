package org.offpay.ledgerclient.cache;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;

/**
 * A fixed-size, set-associative cache of encoded verdicts. Entries are kept outside the heap, so
 * the garbage collector never copies them. A full set drops its oldest entry. Thread-safe.
 *
 * <p>An entry is found only under the {@code generation} that stored it, which callers advance when
 * a key is revoked.
 */
public final class VerdictTable {
  /** Bounds how long a verdict outlives the retirement of its payment. */
  static final int VERDICT_LIFETIME_MILLIS = 60_000;

  /** A claimant that takes longer has probably failed, and the next caller takes over. */
  static final int CLAIM_LIFETIME_MILLIS = 500;

  private static final int STRIPE_BITS = 5;
  private static final int WAY_COUNT = 8;

  // An entry is its digest, its generation and its verdict, whose first byte is 0 in a claim.
  private static final int GENERATION_OFFSET = PacketDigest.LENGTH;
  private static final int VERDICT_OFFSET = GENERATION_OFFSET + Short.BYTES;
  private static final int ENTRY_BYTES = VERDICT_OFFSET + Verdict.LENGTH;
  private static final int ABSENT = -1;

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final int setCount;
  private final LongSupplier clockMillis;

  public VerdictTable(int capacity, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    setCount = Math.max(1, capacity / stripes.length / WAY_COUNT);
    Arrays.setAll(stripes, index -> new Stripe());
  }

  public byte @Nullable [] findVerdict(PacketDigest digest, int generation) {
    ByteBuffer key = ByteBuffer.wrap(digest.toBytes());
    return selectStripe(key).findVerdict(key, generation);
  }

  public void storeVerdict(PacketDigest digest, int generation, byte[] verdict) {
    ByteBuffer key = ByteBuffer.wrap(digest.toBytes());
    selectStripe(key).storeEntry(key, generation, verdict);
  }

  /** Claims the computation of a verdict. Returns false if it is stored or already claimed. */
  boolean claimDigest(PacketDigest digest, int generation) {
    ByteBuffer key = ByteBuffer.wrap(digest.toBytes());
    return selectStripe(key).claimDigest(key, generation);
  }

  private Stripe selectStripe(ByteBuffer key) {
    return stripes[key.getInt(0) >>> (Integer.SIZE - STRIPE_BITS)];
  }

  private final class Stripe {
    /**
     * 32 bits of digest and 32 of store time for each entry, so that a miss reads one cache line.
     */
    private final long[] tags = new long[setCount * WAY_COUNT];

    /** Allocated at once, because its page faults would stall an I/O thread under load. */
    private final ByteBuffer entries = ByteBuffer.allocateDirect(tags.length * ENTRY_BYTES);

    synchronized byte @Nullable [] findVerdict(ByteBuffer key, int generation) {
      int slot = findLiveSlot(key, generation);
      if (slot == ABSENT || isClaim(slot)) {
        return null;
      }
      byte[] verdict = new byte[Verdict.LENGTH];
      entries.get(slot * ENTRY_BYTES + VERDICT_OFFSET, verdict);
      return verdict;
    }

    synchronized boolean claimDigest(ByteBuffer key, int generation) {
      if (findLiveSlot(key, generation) != ABSENT) {
        return false;
      }
      storeEntry(key, generation, new byte[1]);
      return true;
    }

    synchronized void storeEntry(ByteBuffer key, int generation, byte[] verdict) {

      int nowMillis = (int) clockMillis.getAsLong();
      int existingSlot = findSlot(key);
      int slot = existingSlot == ABSENT ? findOldestSlot(key, nowMillis) : existingSlot;
      tags[slot] = ((long) getTag(key) << Integer.SIZE) | Integer.toUnsignedLong(nowMillis);
      int offset = slot * ENTRY_BYTES;
      entries
          .put(offset, key, 0, PacketDigest.LENGTH)
          .putShort(offset + GENERATION_OFFSET, (short) generation)
          .put(offset + VERDICT_OFFSET, verdict);
    }

    private int findLiveSlot(ByteBuffer key, int generation) {
      int slot = findSlot(key);
      boolean isLive =
          slot != ABSENT
              && entries.getShort(slot * ENTRY_BYTES + GENERATION_OFFSET) == (short) generation
              && getAgeMillis(slot, (int) clockMillis.getAsLong())
                  < (isClaim(slot) ? CLAIM_LIFETIME_MILLIS : VERDICT_LIFETIME_MILLIS);
      return isLive ? slot : ABSENT;
    }

    private int findSlot(ByteBuffer key) {
      int firstSlot = getFirstSlot(key);
      int tag = getTag(key);
      for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
        if ((int) (tags[slot] >>> Integer.SIZE) == tag
            && entries.slice(slot * ENTRY_BYTES, PacketDigest.LENGTH).equals(key)) {
          return slot;
        }
      }
      return ABSENT;
    }

    private int findOldestSlot(ByteBuffer key, int nowMillis) {
      int firstSlot = getFirstSlot(key);
      int oldestSlot = firstSlot;
      for (int slot = firstSlot + 1; slot < firstSlot + WAY_COUNT; slot++) {
        if (getAgeMillis(slot, nowMillis) > getAgeMillis(oldestSlot, nowMillis)) {
          oldestSlot = slot;
        }
      }
      return oldestSlot;
    }

    private long getAgeMillis(int slot, int nowMillis) {
      return tags[slot] == 0
          ? Long.MAX_VALUE
          : Integer.toUnsignedLong(nowMillis - (int) tags[slot]);
    }

    private boolean isClaim(int slot) {
      return entries.get(slot * ENTRY_BYTES + VERDICT_OFFSET) == 0;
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
