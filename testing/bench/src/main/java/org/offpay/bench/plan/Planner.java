package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.bench.workload.Workload;
import org.offpay.ledger.api.Limits;

/** Computes the {@link Plan} of a workload. */
public final class Planner {

  /** A wallet has one write in flight, so allowance requests need enough distinct wallets. */
  private static final int REQUESTING_WALLET_INTERVAL_SECONDS = 10;

  /** Reads ask for the payer or payee of an upload of this interval, to race with its receipt. */
  private static final long RECENT_UPLOAD_MICROS = 500_000;

  private final Workload workload;
  private final SplittableRandom random;
  private final AllowanceTable allowances;
  private final PaymentTable payments;
  private final UploadSchedule timedUploads;

  private Planner(Workload workload) {
    this.workload = workload;
    random = new SplittableRandom(workload.seed());
    allowances = new AllowanceTable(workload, random.split());
    PaymentPlanner paymentPlanner = new PaymentPlanner(workload, allowances, random.split());
    for (int payment = 0; payment < workload.history().settledPayments(); payment++) {
      paymentPlanner.addValidPayment();
    }
    timedUploads = new UploadPlanner(workload, paymentPlanner, random.split()).buildSchedule();
    payments = paymentPlanner.finishTable();
  }

  /** Plans a workload, or throws an {@link IllegalArgumentException} if it cannot be met. */
  public static Plan createPlan(Workload workload) {
    return createPlan(workload, false);
  }

  /**
   * Like {@link #createPlan(Workload)}; payees that other generators share request no allowance.
   */
  public static Plan createPlan(Workload workload, boolean arePayeesShared) {
    return new Planner(workload).buildPlan(arePayeesShared);
  }

  private Plan buildPlan(boolean arePayeesShared) {
    int setupAllowanceCount = allowances.size();
    int activeWalletCount = addTimedAllowances(arePayeesShared);
    checkAllowancesPerWallet(activeWalletCount);
    return new Plan(
        workload,
        activeWalletCount,
        allowances,
        setupAllowanceCount,
        payments,
        assignPackets(),
        timedUploads,
        drawReadWallets());
  }

  private void checkAllowancesPerWallet(int activeWalletCount) {
    int[] counts = new int[activeWalletCount];
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      if (++counts[allowances.getWallet(allowance)] > Limits.MAX_LIVE_ALLOWANCES_PER_WALLET) {
        throw new IllegalArgumentException(
            ("allowance_issues_per_s and invalid_fractions.overspend give a wallet over %d"
                    + " allowances, the ledger's limit; raise wallet_count (%d) or payer_count (%d)")
                .formatted(
                    Limits.MAX_LIVE_ALLOWANCES_PER_WALLET,
                    workload.walletCount(),
                    workload.payerCount()));
      }
    }
  }

  private int[] assignPackets() {
    int[] firstPackets = new int[payments.size() + 1];
    Arrays.fill(firstPackets, 1, firstPackets.length, 1);
    for (int upload = 0; upload < timedUploads.getUploadCount(); upload++) {
      int payment = timedUploads.getPayment(upload);
      if (random.nextDouble() < workload.resealedFraction()
          && payments.getKind(payment).isIntact()) {
        timedUploads.setSealIndex(upload, firstPackets[payment + 1]++);
      }
    }
    Arrays.parallelPrefix(firstPackets, Integer::sum);
    return firstPackets;
  }

  /** Adds the allowances that are requested under load and returns the active wallet count. */
  private int addTimedAllowances(boolean arePayeesShared) {
    double rate = workload.allowanceIssuesPerSecond();
    BitSet blocked = findBlockedWallets();
    int tradingWalletCount = PaymentSampler.getFirstPayee(workload) + workload.payeeCount();
    blocked.set(workload.payerCount(), tradingWalletCount, arePayeesShared);
    double requiredCount = blocked.cardinality() + rate * REQUESTING_WALLET_INTERVAL_SECONDS;
    int activeWalletCount =
        Math.max(
            tradingWalletCount, (int) Math.min(workload.walletCount(), Math.ceil(requiredCount)));
    int[] wallets =
        IntStream.range(0, activeWalletCount).filter(wallet -> !blocked.get(wallet)).toArray();
    IntArrays.shuffle(wallets, new Random(random.nextLong()));
    if (rate > 0 && wallets.length == 0) {
      throw new IllegalArgumentException(
          "allowance_issues_per_s needs a wallet that commits no overspend or"
              + " serial_conflict; raise wallet_count ("
              + workload.walletCount()
              + ")");
    }
    int requestCount = countOperations(rate);
    for (int index = 0; index < requestCount; index++) {
      int wallet = wallets[index % wallets.length];
      allowances.add(wallet, PaymentSampler.MAX_AMOUNT, workload.serialsPerAllowance(), false);
    }
    return activeWalletCount;
  }

  /** Returns the wallets that the bank blocks from new allowances, because they commit fraud. */
  private BitSet findBlockedWallets() {
    BitSet blocked = new BitSet();
    for (int payment = 0; payment < payments.size(); payment++) {
      PaymentKind kind = payments.getKind(payment);
      if (kind == PaymentKind.OVERSPEND || kind == PaymentKind.SERIAL_CONFLICT) {
        blocked.set(allowances.getWallet(payments.getAllowance(payment)));
      }
    }
    return blocked;
  }

  private int[] drawReadWallets() {
    int[] wallets = new int[countOperations(workload.balanceReadsPerSecond())];
    int firstRequest = 0;
    int endRequest = 0;
    for (int read = 0; read < wallets.length; read++) {
      double readMicros = read * 1e6 / workload.balanceReadsPerSecond();
      while (endRequest < timedUploads.getRequestCount()
          && timedUploads.getSendMicros(endRequest) <= readMicros) {
        endRequest++;
      }
      while (firstRequest + 1 < endRequest
          && timedUploads.getSendMicros(firstRequest) < readMicros - RECENT_UPLOAD_MICROS) {
        firstRequest++;
      }
      wallets[read] =
          random.nextDouble() < workload.hotPayeeReadFraction()
              ? PaymentSampler.getFirstPayee(workload)
              : drawRecentWallet(firstRequest, endRequest);
    }
    return wallets;
  }

  /** Returns the payer or payee, other than the hottest payee, of an upload in these requests. */
  private int drawRecentWallet(int firstRequest, int endRequest) {
    int payment = PaymentTable.NO_ORIGINAL;
    if (endRequest > 0) {
      int upload =
          random.nextInt(
              timedUploads.getFirstUpload(firstRequest), timedUploads.getEndUpload(endRequest - 1));
      payment = payments.getOriginal(timedUploads.getPayment(upload));
    }
    if (payment == PaymentTable.NO_ORIGINAL) {
      return random.nextInt(workload.payerCount());
    }
    int payee = payments.getPayee(payment);
    return random.nextBoolean() && payee != PaymentSampler.getFirstPayee(workload)
        ? payee
        : allowances.getWallet(payments.getAllowance(payment));
  }

  private int countOperations(double ratePerSecond) {
    return (int) Math.ceil(ratePerSecond * workload.getDurationSeconds() - 1e-6);
  }
}
