package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.offpay.bench.workload.Workload;

/**
 * The allowances of a run, by index: first one per payer (with the payer's own index), then those
 * that get overspent, those of idle wallets, and those that are requested under load.
 */
public final class AllowanceTable {
  private final IntArrayList wallets = new IntArrayList();
  private final IntArrayList ceilings = new IntArrayList();
  private final ShortArrayList serialCounts = new ShortArrayList();
  private final BitSet expiring = new BitSet();

  /** Creates one allowance per payer, with a ceiling that covers all of its serials. */
  AllowanceTable(Workload workload, SplittableRandom random) {
    int serialCount = workload.serialsPerAllowance();
    int payerCount = workload.payerCount();
    long expiringCount = Math.round(payerCount * workload.expiringAllowances().fraction());
    for (int payer = 0; payer < payerCount; payer++) {
      boolean isExpiring = random.nextInt(payerCount - payer) < expiringCount;
      if (isExpiring) {
        expiringCount--;
      }
      add(payer, serialCount * PaymentSampler.MAX_AMOUNT, serialCount, isExpiring);
    }
  }

  int add(int wallet, int ceiling, int serialCount, boolean isExpiring) {
    expiring.set(size(), isExpiring);
    wallets.add(wallet);
    ceilings.add(ceiling);
    serialCounts.add((short) serialCount);
    return size() - 1;
  }

  void setCeiling(int allowance, int ceiling) {
    ceilings.set(allowance, ceiling);
  }

  public int size() {
    return wallets.size();
  }

  public int getWallet(int allowance) {
    return wallets.getInt(allowance);
  }

  public int getCeiling(int allowance) {
    return ceilings.getInt(allowance);
  }

  public int getSerialCount(int allowance) {
    return serialCounts.getShort(allowance);
  }

  /** Returns whether the workload's {@code expiring_allowances} sets its upload deadline. */
  public boolean isExpiring(int allowance) {
    return expiring.get(allowance);
  }
}
