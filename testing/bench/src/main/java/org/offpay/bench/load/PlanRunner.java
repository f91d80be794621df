package org.offpay.bench.load;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.offpay.api.policy.Policy;
import org.offpay.bench.BackgroundTasks.Task;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.cluster.ExternalFaults;
import org.offpay.bench.cluster.FaultInjector;
import org.offpay.bench.cluster.MeasurementWindow;
import org.offpay.bench.group.GeneratorGroup.SharedInstant;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.ClientWarmUp;
import org.offpay.bench.http.ConnectionProfile;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.bench.setup.PolicyOverride;
import org.offpay.bench.setup.RunPreparation;
import org.offpay.bench.workload.Fault;
import org.offpay.bench.workload.Workload;
import org.offpay.protocol.PacketHeader;

/** Runs one plan on funded wallets: preparation, the timed load, then the audit. */
public final class PlanRunner {
  /** Lets the threads of the load start before their first task is due. */
  private static final long START_DELAY_MICROS = MICROS_PER_SECOND;

  private final RunContext context;
  private final ClusterFixture fixture;
  private final BankConnection connection;
  private final History history;
  private final Workload workload;

  public PlanRunner(ClusterFixture fixture, GeneratorWallets wallets, History history) {
    this.fixture = fixture;
    this.history = history;
    context = new RunContext(fixture, wallets, history, new ViolationCollector());
    connection = fixture.getConnection();
    workload = history.plan().workload();
  }

  /** Runs the plan; {@code concurrentTask} starts with the timed load and ends before the audit. */
  public RunResult run(Task concurrentTask) throws IOException, InterruptedException {
    UploadLog uploadLog = history.addUploadLog(history.plan().timedUploads());
    RunPreparation preparation = new RunPreparation(fixture, context.wallets(), history);
    Optional<SharedInstant> fixedStart = prepareLoad(preparation);
    connection.replacePublicClient();
    MeasurementWindow window = new MeasurementWindow(fixture.getMeter());
    Policy policy = PolicyOverride.fetchPolicy(connection).policy();
    SharedInstant start;
    LoadResult load;
    try (GatewayClient client =
        connection.createPublicClient(ConnectionProfile.fromWorkload(workload))) {
      ClientWarmUp.prepareConnections(client, workload);
      start = chooseStart(fixedStart);
      load = new TimedLoad(context, client, uploadLog, start.micros()).run(window, concurrentTask);
    }
    long endMicros = HistoryClock.getMicros();
    ServerLayout layout = ServerLayout.of(connection.getTopology());
    load = addExternalFaults(load, layout, start);
    LedgerModel model =
        new LedgerAudit(context, determineConditions(load, policy))
            .auditLedger(
                computeExpiryMicros(start)
                    + policy.getEffectiveExpiryMarginMillis() * MICROS_PER_MILLI);
    countNewPayments(model, load.statistics(), start.micros());
    countSeals(load.statistics());
    Map<String, Object> details = new TreeMap<>(preparation.getIssueFigures());
    details.putAll(load.extraFigures());
    details.put("steps", fixture.listSteps());
    details.put(Report.CHECK_SECONDS, HistoryClock.toSeconds(HistoryClock.getMicros() - endMicros));
    details.put(Report.EXEMPTED_COUNTS, context.violations().listExemptionCounts());
    if (context.violations().getDiscardedCount() > 0) {
      details.put(Report.DISCARDED_PACKETS, context.violations().getDiscardedCount());
    }
    if (!load.faults().isEmpty()) {
      details.put("shard_replicas", layout.shardReplicas());
    }
    Report report =
        new Report(
            workload,
            context.violations().listMessages(),
            fixture.computeSetupSeconds(start.micros()),
            fixture.getCryptoRooflineMicros(),
            load.faults(),
            window.computeFigures(fixture.measureWorkCosts(workload)),
            load.statistics().computeFigures(),
            details);
    return new RunResult(
        report, history, model, load.statistics(), start, endMicros, layout, context.violations());
  }

  /** An unreadable file fails the run, but the run still yields its report and history. */
  private LoadResult addExternalFaults(LoadResult load, ServerLayout layout, SharedInstant start) {
    Path file = fixture.getTarget().faultsFile();
    if (file == null) {
      return load;
    }
    try {
      List<FaultFigures> faults = ExternalFaults.readFile(file);
      return new LoadResult(
          load.statistics(),
          ExternalFaults.shiftToHistoryFile(faults, start.micros()),
          ExternalFaults.listDowntimes(faults, layout),
          load.extraFigures());
    } catch (IOException | IllegalArgumentException exception) {
      context.violations().add(Check.SETTLEMENT, "cannot read --faults: " + exception);
      return load;
    }
  }

  /** Returns the start of the load if the deadlines of expiring allowances have fixed it. */
  private Optional<SharedInstant> prepareLoad(RunPreparation preparation)
      throws IOException, InterruptedException {
    preparation.prepareLastingPayers();
    if (workload.hasFault(Fault.Action.ROLLBACK)) {
      context.reportStep("copying disks for rollback");
      FaultInjector.saveDiskCopies(fixture.getTarget().requireLocalCluster(), workload.faults());
    }
    ClientWarmUp.compileUploadPath();
    // Otherwise the native key handles that signing left behind would be freed during the load.
    System.gc();
    if (workload.expiringAllowances().fraction() == 0) {
      return Optional.empty();
    }
    SharedInstant start = fixture.getGroup().agreeOnStart(preparation.estimateRemainingMicros());
    preparation.prepareExpiringPayers(computeExpiryMicros(start));
    return Optional.of(start);
  }

  private SharedInstant chooseStart(Optional<SharedInstant> fixedStart)
      throws InterruptedException {
    if (fixedStart.isEmpty()) {
      return fixture.getGroup().agreeOnStart(START_DELAY_MICROS);
    }
    double slackSeconds =
        HistoryClock.toSeconds(fixedStart.get().micros() - HistoryClock.getMicros());
    if (slackSeconds < 0) {
      throw new BenchmarkException(
          "set-up exceeded its estimate by %s s, so expiring_allowances.at_s cannot be met"
              .formatted(-slackSeconds));
    }
    context.reportStep("waiting " + slackSeconds + " s to meet expiring_allowances.at_s");
    return fixedStart.get();
  }

  private long computeExpiryMicros(SharedInstant start) {
    return start.micros() + HistoryClock.toMicros(workload.expiringAllowances().atSeconds());
  }

  private RunConditions determineConditions(LoadResult load, Policy policy) {
    return new RunConditions(
        context.wallets().getBankClockOffsetMicros(),
        policy.getEffectiveExpiryMarginMillis() * MICROS_PER_MILLI,
        policy.retentionMillis() * MICROS_PER_MILLI,
        load.downtimes());
  }

  private void countNewPayments(LedgerModel model, TrafficStatistics statistics, long startMicros) {
    IntStream.range(workload.history().settledPayments(), history.plan().payments().size())
        .filter(model.getResults()::isSettled)
        .forEach(
            payment ->
                statistics.countNewPayments(model.findSettlementMicros(payment) - startMicros, 1));
  }

  /** Reads each timed upload's path from the bytes that were sent. Garbage has neither. */
  private void countSeals(TrafficStatistics statistics) {
    UploadSchedule uploads = history.plan().timedUploads();
    for (int upload = 0; upload < uploads.getUploadCount(); upload++) {
      PacketHeader header =
          PacketHeader.tryParse(
              history.packets().getPacket(history.plan().getPacket(uploads, upload)));
      if (header != null) {
        statistics.countSeal(header.hasTicket());
      }
    }
  }
}
