package org.offpay.bench.load;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.offpay.bench.BackgroundTasks;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.cluster.FaultInjector;
import org.offpay.bench.cluster.MeasurementWindow;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.ConnectionProfile;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.JunkSender;
import org.offpay.bench.plan.PaymentSampler;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.workload.Fault;
import org.offpay.bench.workload.Workload;
import org.offpay.protocol.keys.BankKeys;

/** The timed run: open-loop uploads, reads and allowance requests, with snapshots and faults. */
final class TimedLoad {
  private static final int SECONDS_PER_SNAPSHOT = 60;
  private static final int MIN_SNAPSHOT_COUNT = 2;

  private final RunContext context;
  private final ClusterFixture fixture;

  private final History history;
  private final Workload workload;
  private final GatewayClient client;
  private final ViolationCollector violations;
  private final long startMicros;
  private final UploadSchedule schedule;
  private final UploadLog uploadLog;
  private final TrafficStatistics statistics;
  private final Pacer pacer;
  private final PhoneLoad phones;
  private final DoubleSummaryStatistics cryptoMicros = new DoubleSummaryStatistics();
  private final LongAdder junkVerdictCount = new LongAdder();

  TimedLoad(RunContext context, GatewayClient client, UploadLog uploadLog, long startMicros) {
    this.context = context;
    fixture = context.fixture();

    history = context.history();
    violations = context.violations();
    workload = history.plan().workload();
    this.client = client;
    this.uploadLog = uploadLog;
    this.startMicros = startMicros;
    schedule = uploadLog.getSchedule();
    statistics = new TrafficStatistics(workload.getDurationSeconds());
    pacer = new Pacer(startMicros, statistics);
    phones = new PhoneLoad(context, client, uploadLog, statistics, startMicros);
  }

  /** Returns once every operation, fault and {@code concurrentTask} has ended. */
  LoadResult run(MeasurementWindow window, BackgroundTasks.Task concurrentTask)
      throws InterruptedException {
    FaultInjector injector =
        new FaultInjector(
            fixture.getTarget(),
            fixture.getConnection().getTopology(),
            client.getActivity(),
            fixture.getProgress());
    int hotShard = history.getWalletId(PaymentSampler.getFirstPayee(workload)).shard();
    try (BackgroundTasks tasks = new BackgroundTasks("load")) {
      tasks.startTask(() -> sendMeasuredUploads(window));
      tasks.startTask(() -> sendUploads(selectRequests(false)));
      tasks.startTask(this::sampleCryptoCost);
      tasks.startTask(this::sendReads);
      if (workload.junkConnections() > 0) {
        tasks.startTask(this::sendJunk);
      }
      tasks.startTask(this::requestAllowances);
      if (fixture.getGenerator().isFirst()) {
        tasks.startTask(() -> context.runStep(Check.SNAPSHOT, this::takeSnapshots));
      }
      for (Fault fault : workload.faults()) {
        RunContext.Step step = () -> injector.runFault(fault, startMicros, hotShard);
        tasks.startTask(() -> context.runStep(Check.SETTLEMENT, step));
      }
      HistoryClock.sleepUntil(startMicros);
      window.markStart();
      if (fixture.getGenerator().isFirst()) {
        tasks.startTask(window::sampleUntilEnd);
      }
      tasks.startTask(concurrentTask);
      fixture.getProgress().reportStep("sending timed uploads: " + schedule.getUploadCount());
      tasks.waitForAll();
    }
    sleepUntilSecond(workload.getDurationSeconds());
    window.markDrained();
    summarizeUploads();
    return new LoadResult(
        statistics, injector.listFaults(), injector.listDowntimes(), listExtraFigures());
  }

  private Map<String, Object> listExtraFigures() {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("crypto_under_load_us", cryptoMicros.getAverage());
    if (workload.junkConnections() > 0) {
      figures.put("junk_verdict_count", junkVerdictCount.sum());
    }
    if (workload.uplink().abandonedFraction() > 0) {
      figures.put("abandoned_closed_count", client.getActivity().getForcedCloseCount());
    }
    return figures;
  }

  /** Uses its own client, so that building junk does not delay the measured requests. */
  private void sendJunk() throws InterruptedException {
    BankKeys keys = fixture.getConnection().fetchKeys();
    try (GatewayClient junkClient =
        fixture.getConnection().createPublicClient(ConnectionProfile.UNTIMED)) {
      HistoryClock.sleepUntil(startMicros);
      for (int index = 0; index < workload.junkConnections(); index++) {
        junkClient.repeatOperation(
            new JunkSender(
                keys, junkVerdictCount, message -> violations.add(Check.REJECTION, message)));
      }
      sleepUntilSecond(workload.getDurationSeconds());
    }
  }

  private int[] selectRequests(boolean isMeasured) {
    return IntStream.range(0, schedule.getRequestCount())
        .filter(request -> schedule.isMeasured(request) == isMeasured)
        .toArray();
  }

  private void sendMeasuredUploads(MeasurementWindow window) throws InterruptedException {
    int[] requests = selectRequests(true);
    sendUploads(requests);
    if (requests.length == 0) {
      sleepUntilSecond(workload.getDurationSeconds());
    }
    // The servers work for all generators.
    context.runStep(Check.SETTLEMENT, () -> fixture.getGroup().waitForAll("answered"));
    window.markEnd();
  }

  private void sendUploads(int[] requests) throws InterruptedException {
    pacer.runTasks(
        requests.length,
        index -> schedule.getSendMicros(requests[index]),
        (index, scheduledMicros) -> phones.startUploader(requests[index], scheduledMicros),
        failure -> violations.add(Check.SETTLEMENT, failure));
  }

  private void sampleCryptoCost() throws InterruptedException {
    double durationSeconds = workload.getDurationSeconds();
    for (double second = Math.min(1, durationSeconds) / 2; second < durationSeconds; second++) {
      sleepUntilSecond(second);
      cryptoMicros.accept(fixture.measureCryptoMicros());
    }
  }

  private void sendReads() throws InterruptedException {
    pacer.runTasks(
        workload.countOperations(workload.balanceReadsPerSecond()),
        index -> HistoryClock.toMicros(index / workload.balanceReadsPerSecond()),
        phones::startReader,
        failure -> violations.add(Check.READ, failure));
  }

  private void requestAllowances() throws InterruptedException {

    int firstAllowance = history.plan().setupAllowanceCount();
    pacer.runTasks(
        workload.countOperations(workload.allowanceIssuesPerSecond()),
        index -> HistoryClock.toMicros(index / workload.allowanceIssuesPerSecond()),
        (index, scheduledMicros) -> phones.startRequester(firstAllowance + index, scheduledMicros),
        failure -> violations.add(Check.ESCROW, failure));
  }

  private void takeSnapshots() throws InterruptedException {
    double durationSeconds = workload.getDurationSeconds();
    int count = Math.max(MIN_SNAPSHOT_COUNT, (int) (durationSeconds / SECONDS_PER_SNAPSHOT));
    for (int number = 1; number <= count; number++) {
      sleepUntilSecond(durationSeconds * number / (count + 1));
      history.snapshots().add(fixture.takeSnapshot());
      fixture.getProgress().reportStep("took snapshot " + number + " of " + count);
    }
  }

  private void sleepUntilSecond(double seconds) throws InterruptedException {
    HistoryClock.sleepUntil(startMicros + HistoryClock.toMicros(seconds));
  }

  private void summarizeUploads() {
    statistics.countRetries(client.getActivity().getRetryCount());
    statistics.countDatagrams(client.getActivity().getDatagramCounts());
    long oversizedCount = client.getActivity().getOversizedAnswerCount();
    if (oversizedCount > 0) {
      violations.add(
          Check.ANSWER_LENGTH, oversizedCount + " answers were longer than their datagrams");
    }
    uploadLog.forEachUpload(
        (request, upload) -> {
          long sendMicros = schedule.getSendMicros(request);
          statistics.countUploads(sendMicros, 1);
          if (schedule.isMeasured(request)) {
            statistics.recordVerdicts(sendMicros, uploadLog.getEndMicros(upload) - startMicros, 1);
          }
        });
  }
}
