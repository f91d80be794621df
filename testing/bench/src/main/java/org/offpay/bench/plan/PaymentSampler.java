package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.workload.Workload;

/**
 * Draws payers, serials, payees and amounts as a workload describes. One instance owns the serials
 * of every {@code stripeCount}-th payer, so that threads can draw without sharing state.
 */
public final class PaymentSampler {
  /** Amounts are uniform from 1 to this many minor units. */
  public static final int MAX_AMOUNT = 5_000;

  /** An unused serial, as an offset in the range of the payer's allowance. */
  public record PayerSerial(int payer, int serialOffset) {}

  private final Workload workload;
  private final SplittableRandom random;
  private final int stripe;
  private final int stripeCount;
  private final WeightedSampler payeeSampler;
  private final short[] usedSerialCounts;
  private WeightedSampler payerSampler;
  private double exhaustedWeight;

  public PaymentSampler(Workload workload, SplittableRandom random, int stripe, int stripeCount) {
    this(workload, PayeeShare.ofAll(workload), random, stripe, stripeCount);
  }

  PaymentSampler(
      Workload workload, PayeeShare payees, SplittableRandom random, int stripe, int stripeCount) {
    this.workload = workload;
    this.random = random;
    this.stripe = stripe;
    this.stripeCount = stripeCount;
    payeeSampler = new WeightedSampler(payees.weights().length, index -> payees.weights()[index]);
    usedSerialCounts = new short[(workload.payerCount() - stripe + stripeCount - 1) / stripeCount];
    payerSampler = createPayerSampler();
  }

  /**
   * Returns the wallet index of the hottest payee. Payees follow the payers, and overlap them only
   * if there are too few wallets for both.
   */
  public static int getFirstPayee(Workload workload) {
    return Math.min(workload.payerCount(), workload.walletCount() - workload.payeeCount());
  }

  /** Returns the next serial of a random payer, or null once all serials are used. */
  public @Nullable PayerSerial drawSerial() {
    while (payerSampler.getTotalWeight() > 0) {
      int index = payerSampler.drawIndex(random);
      if (isExhausted(index)) {
        continue;
      }
      int position = usedSerialCounts[index]++;
      if (isExhausted(index)) {
        removePayer(index);
      }
      if (random.nextDouble() >= workload.serialGapFraction()) {
        int payer = getPayer(index);
        return new PayerSerial(
            payer, computeSerialOffset(payer, position, workload.serialsPerAllowance()));
      }
    }
    return null;
  }

  /** Returns the wallet index of a random payee. */
  public int drawPayee() {
    return getFirstPayee(workload) + payeeSampler.drawIndex(random);
  }

  public int drawAmount() {
    return 1 + random.nextInt(MAX_AMOUNT);
  }

  /** Rebuilds the sampler once half of its weight is exhausted, which bounds the redraws. */
  private void removePayer(int index) {
    exhaustedWeight += computePayerWeight(index);
    if (exhaustedWeight > payerSampler.getTotalWeight() / 2) {
      payerSampler = createPayerSampler();
      exhaustedWeight = 0;
    }
  }

  private WeightedSampler createPayerSampler() {
    return new WeightedSampler(
        usedSerialCounts.length, index -> isExhausted(index) ? 0 : computePayerWeight(index));
  }

  private boolean isExhausted(int index) {
    return usedSerialCounts[index] == workload.serialsPerAllowance();
  }

  private int getPayer(int index) {
    return index * stripeCount + stripe;
  }

  private double computePayerWeight(int index) {
    return WeightedSampler.computeZipfWeight(getPayer(index), workload.payerZipfExponent());
  }

  /** Returns the serial offset that arrives at {@code position} among those of an allowance. */
  int computeSerialOffset(int allowance, int position, int serialCount) {
    return switch (workload.serialOrder()) {
      case ASCENDING -> position;
      case DESCENDING -> serialCount - 1 - position;
      case SHUFFLED ->
          permute(position, serialCount, HashCommon.mix(workload.seed()) + allowance + 1);
    };
  }

  /**
   * A keyed permutation of [0, count) that needs no storage per payer: rounds of invertible steps
   * modulo a power of two, repeated until the value is in range.
   */
  private static int permute(int position, int count, long key) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int mask = (1 << bitCount) - 1;
    long roundKeys = HashCommon.murmurHash3(key);
    int value = position;
    do {
      for (int round = 0; round < 4; round++) {
        int roundKey = (int) Long.rotateRight(roundKeys, 16 * round);
        value = (value * (roundKey | 1) + (roundKey >>> 13)) & mask;
        value ^= value >>> ((bitCount + 1) / 2);
      }
    } while (value >= count);
    return value;
  }
}
