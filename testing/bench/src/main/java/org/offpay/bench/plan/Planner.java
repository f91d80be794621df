package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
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

  private final int sharedPayeeCount;
  private final BitSet blockedWallets = new BitSet();

  private Planner(Workload workload, PayeeShare payees) {
    sharedPayeeCount = payees.sharedCount();
    this.workload = workload;
    random = new SplittableRandom(workload.seed());
    allowances = new AllowanceTable(workload, random.split());
    PaymentPlanner paymentPlanner =
        new PaymentPlanner(workload, payees, allowances, random.split());
    for (int payment = 0; payment < workload.history().settledPayments(); payment++) {
      paymentPlanner.addValidPayment();
    }
    timedUploads = new UploadPlanner(workload, paymentPlanner, random.split()).buildSchedule();
    payments = paymentPlanner.finishTable();
  }

  /** Plans a workload, or throws an {@link IllegalArgumentException} if it cannot be met. */
  public static Plan createPlan(Workload workload) {
    return createPlan(workload, PayeeShare.ofAll(workload));
  }

  /** Plans one generator's share of a workload. */
  public static Plan createPlan(Workload workload, PayeeShare payees) {
    return new Planner(workload, payees).buildPlan();
  }

  private Plan buildPlan() {
    int firstIdleWallet = PaymentSampler.getFirstPayee(workload) + workload.payeeCount();
    int endIdleWallet = firstIdleWallet + workload.history().liveAllowances();
    IntStream.range(firstIdleWallet, endIdleWallet).forEach(this::addUnspentAllowance);
    int setupAllowanceCount = allowances.size();
    blockWallets(firstIdleWallet, endIdleWallet);
    int activeWalletCount = countActiveWallets(endIdleWallet);
    IntSupplier requestingWallets = shuffleRequestingWallets(activeWalletCount);
    for (int count = workload.countOperations(workload.allowanceIssuesPerSecond());
        count > 0;
        count--) {
      addUnspentAllowance(requestingWallets.getAsInt());
    }
    int[] firstPackets = assignPackets();
    IntArrayList readWallets = IntArrayList.wrap(drawReadWallets());
    PhoneTable phones = planPhones(readWallets, requestingWallets);
    checkAllowancesPerWallet(activeWalletCount);
    return new Plan(
        workload,
        activeWalletCount,
        allowances,
        setupAllowanceCount,
        payments,
        firstPackets,
        timedUploads,
        readWallets.toIntArray(),
        phones,
        sharedPayeeCount);
  }

  private void checkAllowancesPerWallet(int activeWalletCount) {
    int[] counts = new int[activeWalletCount];
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      if (++counts[allowances.getWallet(allowance)] > Limits.MAX_LIVE_ALLOWANCES_PER_WALLET) {
        throw new IllegalArgumentException(
            ("allowance_issues_per_s, synchronization.top_up_fraction and invalid_fractions.overspend give a wallet over %d"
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

  private int addUnspentAllowance(int wallet) {
    return allowances.add(wallet, PaymentSampler.MAX_AMOUNT, workload.serialsPerAllowance(), false);
  }

  /** Excludes from new allowances the wallets that commit fraud, are shared or stay idle. */
  private void blockWallets(int firstIdleWallet, int endIdleWallet) {
    for (int payment = 0; payment < payments.size(); payment++) {
      PaymentKind kind = payments.getKind(payment);
      if (kind == PaymentKind.OVERSPEND || kind == PaymentKind.SERIAL_CONFLICT) {
        blockedWallets.set(allowances.getWallet(payments.getAllowance(payment)));
      }
    }
    int firstPayee = PaymentSampler.getFirstPayee(workload);
    blockedWallets.set(firstPayee, firstPayee + sharedPayeeCount);
    blockedWallets.set(firstIdleWallet, endIdleWallet);
  }

  private int countActiveWallets(int endIdleWallet) {
    double topUpRate =
        workload.synchronization().topUpFraction()
            * timedUploads.getRequestCount()
            / workload.getDurationSeconds();
    double requiredCount =
        blockedWallets.cardinality()
            + (workload.allowanceIssuesPerSecond() + topUpRate)
                * REQUESTING_WALLET_INTERVAL_SECONDS;
    int walletCount = workload.walletCount() + workload.history().liveAllowances();
    return Math.max(endIdleWallet, (int) Math.min(walletCount, Math.ceil(requiredCount)));
  }

  /** Returns an endless cycle of the wallets that can request an allowance. */
  private IntSupplier shuffleRequestingWallets(int activeWalletCount) {
    int[] wallets =
        IntStream.range(0, activeWalletCount)
            .filter(wallet -> !blockedWallets.get(wallet))
            .toArray();
    IntArrays.shuffle(wallets, new Random(random.nextLong()));
    if (wallets.length == 0
        && workload.allowanceIssuesPerSecond() + workload.synchronization().topUpFraction() > 0) {
      throw new IllegalArgumentException(
          "allowance_issues_per_s and synchronization.top_up_fraction need a wallet that commits no overspend or serial_conflict; raise wallet_count ("
              + workload.walletCount()
              + ")");
    }
    return IntStream.iterate(0, index -> (index + 1) % wallets.length)
            .map(index -> wallets[index])
            .iterator()
        ::nextInt;
  }

  /**
   * A phone is that of its seller, of the hottest payee, or of the payer of one of its packets. A
   * wallet that cannot top up, or that has done so, leaves the top-up to another.
   */
  private PhoneTable planPhones(IntArrayList readWallets, IntSupplier requestingWallets) {
    Workload.Synchronization shares = workload.synchronization();
    PhoneTable phones = PhoneTable.createEmpty(timedUploads.getRequestCount());
    BitSet exhaustedWallets = (BitSet) blockedWallets.clone();
    for (int request = 0; request < timedUploads.getRequestCount(); request++) {
      boolean readsBalance = random.nextDouble() < shares.balanceFraction();
      boolean topsUp = random.nextDouble() < shares.topUpFraction();
      boolean isSeller = timedUploads.getSeller(request) != UploadSchedule.NO_SELLER;
      if (timedUploads.isHangup(request) || !(readsBalance || topsUp || isSeller)) {
        continue;
      }
      boolean isHotPayee = readsBalance && random.nextDouble() < workload.hotPayeeReadFraction();
      int wallet =
          isSeller
              ? timedUploads.getSeller(request)
              : isHotPayee ? PaymentSampler.getFirstPayee(workload) : findPayer(request);
      if (topsUp) {
        int requester = exhaustedWallets.get(wallet) ? requestingWallets.getAsInt() : wallet;
        exhaustedWallets.set(requester);
        phones.allowances()[request] = addUnspentAllowance(requester);
        wallet = isSeller || isHotPayee ? wallet : requester;
      }
      phones.wallets()[request] = wallet;
      if (readsBalance) {
        phones.balanceReads()[request] = readWallets.size();
        readWallets.add(wallet);
      }
      if (isSeller) {
        phones.statementReads()[request] = readWallets.size();
        readWallets.add(wallet);
      }
    }
    return phones;
  }

  private int findPayer(int request) {
    int payment =
        payments.getOriginal(timedUploads.getPayment(timedUploads.getFirstUpload(request)));
    return payment == PaymentTable.NO_ORIGINAL
        ? random.nextInt(workload.payerCount())
        : allowances.getWallet(payments.getAllowance(payment));
  }

  private int[] drawReadWallets() {
    int[] wallets = new int[workload.countOperations(workload.balanceReadsPerSecond())];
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
}
