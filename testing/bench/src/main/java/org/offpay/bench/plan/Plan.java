package org.offpay.bench.plan;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.offpay.bench.workload.Workload;

/**
 * Everything that a run will send, with wallets, allowances and payments as indexes.
 *
 * @param activeWalletCount wallets below this index may hold money; the others are only registered
 * @param setupAllowanceCount allowances from this index on are requested during the timed run
 * @param firstPackets for each payment, the index of its first packet; the last element is the
 *     packet count
 * @param readWallets the wallet of each timed read; those of {@code phones} come last, as do their
 *     allowances
 * @param sharedPayeeCount the first payees, which other generators pay too
 */
public record Plan(
    Workload workload,
    int activeWalletCount,
    AllowanceTable allowances,
    int setupAllowanceCount,
    PaymentTable payments,
    int[] firstPackets,
    UploadSchedule timedUploads,
    int[] readWallets,
    PhoneTable phones,
    int sharedPayeeCount) {
  private static final long SPARE_FUNDS = 1_000;

  public int getPacketCount() {
    return firstPackets[payments.size()];
  }

  public boolean isSharedPayee(int wallet) {
    int rank = wallet - PaymentSampler.getFirstPayee(workload);
    return rank >= 0 && rank < sharedPayeeCount;
  }

  /** Returns how many wallets set-up registers, the idle holders of allowances included. */
  public int getWalletCount() {
    return workload.walletCount() + workload.history().liveAllowances();
  }

  /** Returns whether a payment settles before the timed run. Those come first in the table. */
  public boolean isHistoryPayment(int payment) {
    return payment < workload.history().settledPayments();
  }

  /** Returns the index of the packet that an upload carries. */
  public int getPacket(UploadSchedule schedule, int upload) {
    return firstPackets[schedule.getPayment(upload)] + schedule.getSealIndex(upload);
  }

  /**
   * Returns whether {@code hpke_fraction} selects a packet. Resealed copies are drawn separately.
   */
  public boolean isSealedWithHpke(int packet) {
    return new SplittableRandom(Long.rotateLeft(workload.seed(), Integer.SIZE) + packet)
            .nextDouble()
        < workload.hpkeFraction();
  }

  /** Returns whether {@code payment} is intact and its allowance expires during the run. */
  public boolean isExpiringPayment(int payment) {
    return payments.getKind(payment).isIntact()
        && allowances.isExpiring(payments.getAllowance(payment));
  }

  /** Returns the wallet index of the payer of an intact payment. */
  public int getPayer(int payment) {
    return allowances.getWallet(payments.getAllowance(payment));
  }

  /** Returns, for each active wallet, the money that it needs to run this plan several times. */
  public long[] computeDeposits(int runCount) {
    long[] funds = new long[activeWalletCount];
    Arrays.fill(funds, SPARE_FUNDS);
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      funds[allowances.getWallet(allowance)] += (long) runCount * allowances.getCeiling(allowance);
    }
    return funds;
  }
}
