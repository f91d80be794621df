package org.offpay.bench.setup;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.stream.IntStream;
import org.offpay.bench.Progress;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.http.UploadOperation;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.plan.Plan;

/**
 * Issues a plan's allowances, creates its packets and settles its history. An upload deadline is
 * fixed at issue, so the expiring payers come last, after the start of the timed run has been set
 * from an estimate of their share of the work.
 */
public final class RunPreparation {
  private static final double ESTIMATE_SAFETY_FACTOR = 2;
  private static final long ESTIMATE_MARGIN_MICROS = 10 * HistoryClock.MICROS_PER_SECOND;

  private final BankConnection connection;
  private final Wallets wallets;
  private final History history;
  private final Plan plan;
  private final Progress progress;
  private final PacketFactory packetFactory;
  private final StepTimer issueTimer = new StepTimer(100);
  private final StepTimer sealTimer =
      new StepTimer(400.0 / Runtime.getRuntime().availableProcessors());
  private final StepTimer settleTimer = new StepTimer(40);
  private final Share expiringShare;

  /** The work for either the expiring payers or the others. */
  private record Share(int[] allowances, int[] payments, long packetCount, int[] historyPayments) {}

  private interface Step {
    void run() throws InterruptedException;
  }

  /** The cost per item of a step: a conservative default until enough items have been timed. */
  private final class StepTimer {
    private static final int MIN_SAMPLE_COUNT = 20_000;

    private double microsPerItem;

    StepTimer(double defaultMicrosPerItem) {
      microsPerItem = defaultMicrosPerItem;
    }

    void runStep(String description, long itemCount, Step step) throws InterruptedException {
      if (itemCount == 0) {
        return;
      }
      progress.reportStep(description + ": " + itemCount);
      long startMicros = HistoryClock.getMicros();
      step.run();
      if (itemCount >= MIN_SAMPLE_COUNT) {
        microsPerItem = (double) (HistoryClock.getMicros() - startMicros) / itemCount;
      }
    }
  }

  public RunPreparation(
      BankConnection connection, Wallets wallets, History history, Progress progress) {
    this.connection = connection;
    this.wallets = wallets;
    this.history = history;
    this.plan = history.plan();
    this.progress = progress;
    packetFactory = new PacketFactory(wallets, history, connection.fetchKeys());
    expiringShare = selectShare(true);
  }

  public void prepareLastingPayers() throws InterruptedException {
    prepareShare(selectShare(false), NEVER);
  }

  /** Returns a generous estimate of the duration of {@link #prepareExpiringPayers}. */
  public long estimateRemainingMicros() {
    double micros =
        issueTimer.microsPerItem * expiringShare.allowances.length
            + sealTimer.microsPerItem * expiringShare.packetCount
            + settleTimer.microsPerItem * expiringShare.historyPayments.length;
    return (long) (ESTIMATE_SAFETY_FACTOR * micros) + ESTIMATE_MARGIN_MICROS;
  }

  public void prepareExpiringPayers(long deadlineMicros) throws InterruptedException {
    prepareShare(expiringShare, deadlineMicros);
  }

  private void prepareShare(Share share, long deadlineMicros) throws InterruptedException {
    AllowanceIssuer issuer =
        new AllowanceIssuer(wallets, history, connection.getPublicClient(), deadlineMicros);
    issueTimer.runStep(
        "issuing allowances", share.allowances.length, () -> issuer.issueAll(share.allowances));
    sealTimer.runStep(
        "signing and sealing packets",
        share.packetCount,
        () -> packetFactory.createPackets(share.payments));
    settleTimer.runStep(
        "settling history payments",
        share.historyPayments.length,
        () ->
            UploadOperation.uploadOnce(
                connection.getPublicClient(), history, share.historyPayments));
  }

  private Share selectShare(boolean isExpiring) {
    int[] payments =
        IntStream.range(0, plan.payments().size())
            .filter(payment -> isPaymentExpiring(payment) == isExpiring)
            .toArray();
    int[] firstPackets = plan.firstPackets();
    return new Share(
        IntStream.range(0, plan.setupAllowanceCount())
            .filter(allowance -> plan.allowances().isExpiring(allowance) == isExpiring)
            .toArray(),
        payments,
        IntStream.of(payments).map(index -> firstPackets[index + 1] - firstPackets[index]).sum(),
        IntStream.of(payments).takeWhile(plan::isHistoryPayment).toArray());
  }

  private boolean isPaymentExpiring(int payment) {
    int original = plan.payments().getOriginal(payment);
    return original != PaymentTable.NO_ORIGINAL
        && plan.allowances().isExpiring(plan.payments().getAllowance(original));
  }
}
