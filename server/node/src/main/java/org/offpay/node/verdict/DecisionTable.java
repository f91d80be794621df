package org.offpay.node.verdict;

import java.util.Arrays;
import org.offpay.ledgerclient.shard.SignedDecisions;

/**
 * The recorded decisions of a node's latest payments, with the signatures that it has made. They
 * are committed and immutable, so an entry stays true whatever happens to its replica. Thread-safe.
 *
 * <p>The table grows on demand. Each stripe has two generations, and drops the older one when the
 * newer has reached half of the stripe's memory.
 */
final class DecisionTable implements AutoCloseable {
  /** Many stripes, so that growing one takes about a millisecond. */
  private static final int STRIPE_BITS = 8;

  private static final long MAX_GENERATION_BYTES = 64 << 20;

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final long maxGenerationBytes;

  DecisionTable(long maxBytes) {
    maxGenerationBytes = Math.min(MAX_GENERATION_BYTES, maxBytes / stripes.length / 2);
    Arrays.setAll(stripes, index -> new Stripe());
  }

  /** Returns about how many entries without a signature one generation of every stripe holds. */
  long getGenerationCapacity() {
    long slotCount = Long.highestOneBit(maxGenerationBytes / DecisionGeneration.SLOT_BYTES);
    return stripes.length * (slotCount - slotCount / 4);
  }

  /**
   * Returns whether {@code key} has an entry, and if so writes it to the answer at {@code index}.
   */
  boolean findAnswer(PaymentKey key, SignedDecisions answers, int index) {
    Stripe stripe = selectStripe(key);
    synchronized (stripe) {
      return !stripe.isClosed
          && (stripe.newer.findAnswer(key, answers, index)
              || stripe.older.findAnswer(key, answers, index));
    }
  }

  /** Stores the recorded decision of a payment whose signature is valid. */
  void storeDecision(PaymentKey key, long decision) {
    Stripe stripe = selectStripe(key);
    synchronized (stripe) {
      if (stripe.prepareStore()) {
        stripe.newer.storeDecision(key, decision);
      }
    }
  }

  /** Like {@link #storeDecision}, for the answer at {@code index}. */
  void storeAnswer(PaymentKey key, SignedDecisions answers, int index) {
    Stripe stripe = selectStripe(key);
    synchronized (stripe) {
      if (stripe.prepareStore()) {
        stripe.newer.storeAnswer(key, answers, index);
      }
    }
  }

  long countEntries() {
    return Arrays.stream(stripes).mapToLong(Stripe::countEntries).sum();
  }

  long getSizeBytes() {
    return Arrays.stream(stripes).mapToLong(Stripe::getSizeBytes).sum();
  }

  /** Frees the memory. Later lookups miss, and later stores do nothing. */
  @Override
  public void close() {
    Arrays.stream(stripes).forEach(Stripe::close);
  }

  private Stripe selectStripe(PaymentKey key) {
    return stripes[(int) (key.high() >>> (Long.SIZE - STRIPE_BITS))];
  }

  /** Guarded by itself. */
  private final class Stripe {
    DecisionGeneration older = new DecisionGeneration();
    DecisionGeneration newer = new DecisionGeneration();
    boolean isClosed;

    /** Makes room for an entry in the newer generation, and returns false after the close. */
    boolean prepareStore() {
      if (!isClosed && newer.getSizeBytes() + newer.getGrowthBytes() > maxGenerationBytes) {
        older.releaseMemory();
        older = newer;
        newer = new DecisionGeneration();
      }
      return !isClosed;
    }

    synchronized long countEntries() {
      return (long) older.getEntryCount() + newer.getEntryCount();
    }

    synchronized long getSizeBytes() {
      return older.getSizeBytes() + newer.getSizeBytes();
    }

    synchronized void close() {
      if (!isClosed) {
        isClosed = true;
        older.releaseMemory();
        newer.releaseMemory();
      }
    }
  }
}
