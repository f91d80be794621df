package org.offpay.bench.setup;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.Map;
import java.util.stream.IntStream;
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
  private final GeneratorWallets wallets;
  private final History history;
  private final Plan plan;
  private final ClusterFixture fixture;
  private final PlannedTickets tickets;
  private final PacketFactory packetFactory;
  private final StepTimer issueTimer = new StepTimer(100);
  private final StepTimer sealTimer =
      new StepTimer(400.0 / Runtime.getRuntime().availableProcessors());
  private final StepTimer settleTimer = new StepTimer(40);
  private final Share expiringShare;
  private double issueCpuSeconds;

  /** The work for either the expiring payers or the others. */
  private record Share(int[] allowances, int[] payments, long packetCount, int[] historyPayments) {}

  /** The cost per item of a step: a conservative default until enough items have been timed. */
  private final class StepTimer {
    private static final int MIN_SAMPLE_COUNT = 20_000;

    private double microsPerItem;

    StepTimer(double defaultMicrosPerItem) {
      microsPerItem = defaultMicrosPerItem;
    }

    /** Returns the servers' CPU time. */
    double runStep(String description, long itemCount, ClusterFixture.Step step)
        throws InterruptedException {
      if (itemCount == 0) {
        return 0;
      }
      ClusterFixture.StepFigures figures = fixture.measureStep(description, itemCount, step);
      if (itemCount >= MIN_SAMPLE_COUNT) {
        microsPerItem = figures.seconds() * HistoryClock.MICROS_PER_SECOND / itemCount;
      }
      return figures.serverCpuSeconds();
    }
  }

  public RunPreparation(ClusterFixture fixture, GeneratorWallets wallets, History history) {
    this.connection = fixture.getConnection();
    this.fixture = fixture;
    this.wallets = wallets;
    this.history = history;
    this.plan = history.plan();
    tickets = new PlannedTickets(plan);
    packetFactory = new PacketFactory(wallets, history, connection.fetchKeys(), tickets);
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

  /** Returns the report's fields on what set-up issued, and on the servers' CPU time for that. */
  public Map<String, Object> getIssueFigures() {
    return Map.of(
        "setup_allowance_count",
        plan.setupAllowanceCount(),
        "setup_ticket_count",
        tickets.getIssuedCount(),
        "setup_allowance_cpu_s",
        issueCpuSeconds);
  }

  private void issueAllowances(int[] allowances, long deadlineMicros) throws InterruptedException {

    new AllowanceIssuer(wallets, history, connection.getPublicClient(), deadlineMicros)
        .issueAll(allowances, tickets::storeTickets);

    if (tickets.getIssuedCount() == 0 && plan.workload().hpkeFraction() < 1) {
      fixture
          .getProgress()
          .reportStep(
              "warning: the bank's policy has no sealing tickets, so every packet uses HPKE");
    }
  }

  private void prepareShare(Share share, long deadlineMicros) throws InterruptedException {
    issueCpuSeconds +=
        issueTimer.runStep(
            "issuing allowances",
            share.allowances.length,
            () -> issueAllowances(share.allowances, deadlineMicros));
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
