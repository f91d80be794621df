package org.offpay.bench.settlement;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.offpay.admin.ServerId;
import org.offpay.bench.BackgroundTasks;
import org.offpay.bench.Progress;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.FinalLedgerCheck;
import org.offpay.bench.check.HistoryChecker;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.cluster.MeasurementWindow;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.Report.ShardFigures;
import org.offpay.bench.report.ResourceFigures;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.bench.setup.RunPreparation;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.transport.Transport;

/** Drives the nodes through a gateway's shard client, without cryptography, and audits them. */
public final class SettlementBenchmark {
  /** These describe traffic to the gateways, of which this tier has none. */
  private static final List<String> GATEWAY_FIELDS =
      List.of(
          "phases.uploads_per_s",
          "copy_spread_ms",
          "hpke_fraction",
          "packets_per_request",
          "requests_per_connection",
          "gateway_zipf_exponent",
          "datagram_fraction",
          "uplink.datagram_loss_fraction",
          "synchronization",
          "balance_reads_per_s",
          "hot_payee_read_fraction",
          "allowance_issues_per_s",
          "invalid_fractions");

  private static final int MAX_STREAM_COUNT = 8;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

  private final Workload workload;
  private final Progress progress;
  private final Plan setupPlan;
  private final TrafficStatistics statistics;
  private final ViolationCollector violations = new ViolationCollector();

  /** Plans the set-up, or refuses the workload. */
  public SettlementBenchmark(Workload workload, Progress progress) {
    refuseField("resealed_fraction", workload.resealedFraction() > 0);
    refuseField("history.settled_payments", workload.history().settledPayments() > 0);
    refuseField("expiring_allowances", workload.expiringAllowances().fraction() > 0);
    refuseField(
        "uplink", workload.uplink().slowFraction() + workload.uplink().hangupFraction() > 0);
    refuseField("faults", !workload.faults().isEmpty());
    this.workload = workload;
    this.progress = progress;
    Map<String, ?> noTraffic =
        Map.of("phases", List.of(new Workload.Phase(1, 0)), "allowance_issues_per_s", 0);
    setupPlan = Planner.createPlan(WorkloadParser.replaceFields(workload, noTraffic));
    statistics = new TrafficStatistics(workload.getDurationSeconds());
    progress.reportStep("the settlement tier does not use " + GATEWAY_FIELDS);
  }

  public Report run(TargetCluster target) throws IOException, InterruptedException {
    try (ClusterFixture fixture =
        new ClusterFixture(target, GeneratorId.createSingle(), progress)) {
      long[] deposits = setupPlan.computeDeposits(1);
      GeneratorWallets wallets = fixture.createWallets(setupPlan, deposits, null);
      History history = History.create(setupPlan, wallets.getIds(), deposits);
      new RunPreparation(fixture, wallets, history).prepareLastingPayers();
      List<PaymentStream> streams = createStreams(fixture, wallets, history);
      MeasurementWindow window = new MeasurementWindow(fixture.getMeter());
      long startMicros = sendPayments(fixture, streams, window);
      double followerLagSeconds = measureFollowerLag(fixture);
      ResourceFigures resources = window.computeFigures(null);
      checkPaymentCount(streams, resources.shards());
      auditLedger(fixture, wallets, history, streams);
      return new Report(
          workload,
          violations.listMessages(),
          fixture.computeSetupSeconds(startMicros),
          fixture.getCryptoRooflineMicros(),
          List.of(),
          resources,
          statistics.computeFigures(),
          Map.of("follower_lag_s", followerLagSeconds, "unused_fields", GATEWAY_FIELDS));
    }
  }

  private List<PaymentStream> createStreams(
      ClusterFixture fixture, GeneratorWallets wallets, History history) {
    int signingKeyId =
        fixture
            .getConnection()
            .fetchKeys()
            .findCurrentKey(KeyPurpose.SIGNING, wallets.getBankTimeMillis())
            .orElseThrow()
            .keyId();
    PaymentEncoder encoder = new PaymentEncoder(wallets, history, signingKeyId);
    int shardCount = fixture.getConnection().getTopology().getActiveShardCount();
    int streamCount = Math.min(MAX_STREAM_COUNT, workload.payerCount());
    return IntStream.range(0, streamCount)
        .mapToObj(stripe -> new PaymentStream(workload, encoder, shardCount, stripe, streamCount))
        .toList();
  }

  /** Returns when the load started. */
  private long sendPayments(
      ClusterFixture fixture, List<PaymentStream> streams, MeasurementWindow window)
      throws InterruptedException {
    Topology topology = fixture.getConnection().getTopology();
    Path gatewayDirectory =
        fixture
            .getTarget()
            .directory()
            .getServerDirectory(ServerId.ofGateway(topology.gateways().get(0).id()));
    try (Transport transport = new Transport(TlsCredentials.load(gatewayDirectory));
        ShardClient client = new ShardClient(transport, topology, Map.of());
        BackgroundTasks tasks = new BackgroundTasks("load")) {
      // Opens the connections, as a gateway has before it reports ready.
      topology.nodes().forEach(node -> client.getNodeStatus(node.id()).join());
      System.gc();
      progress.reportStep("sending payments for " + workload.getDurationSeconds() + " s");
      window.markStart();
      long startMicros = HistoryClock.getMicros();
      long endMicros = startMicros + HistoryClock.toMicros(workload.getDurationSeconds());
      BatchSubmitter submitter = new BatchSubmitter(client, statistics, violations, startMicros);
      streams.forEach(stream -> tasks.startTask(() -> stream.sendUntil(endMicros, submitter)));
      try (BackgroundTasks sampling = new BackgroundTasks("sampling")) {
        sampling.startTask(window::sampleUntilEnd);
        tasks.waitForAll();
        submitter.waitForDecisions();
        window.markEnd();
        window.markDrained();
      }
      return startMicros;
    }
  }

  /** Returns the seconds until every replica has applied what its leader has committed. */
  private static double measureFollowerLag(ClusterFixture fixture) {
    long startMicros = HistoryClock.getMicros();
    for (Topology.Node node : fixture.getConnection().getTopology().nodes()) {
      fixture.getConnection().getAdmin().waitUntilCaughtUp(node.id(), CATCH_UP_TIMEOUT);
    }
    return HistoryClock.toSeconds(HistoryClock.getMicros() - startMicros);
  }

  private void checkPaymentCount(List<PaymentStream> streams, List<ShardFigures> shards) {
    long sentCount = streams.stream().mapToLong(PaymentStream::getPaymentCount).sum();
    long settledCount = shards.stream().mapToLong(ShardFigures::paymentCount).sum();

    if (settledCount != sentCount) {
      violations.add(
          Check.SETTLEMENT,
          "the shards settled " + settledCount + " payments, expected " + sentCount);
    }
  }

  private void auditLedger(
      ClusterFixture fixture,
      GeneratorWallets wallets,
      History history,
      List<PaymentStream> streams)
      throws InterruptedException {
    progress.reportStep("reading the final ledger: " + setupPlan.activeWalletCount());
    fixture.readLedger(history.walletIds(), history.finalReads());
    RunConditions conditions =
        new RunConditions(wallets.getBankClockOffsetMicros(), 0, 0, List.of());
    FinalLedgerCheck check =
        new HistoryChecker(new LedgerModel(history, conditions), wallet -> true)
            .compareFinalLedger();
    streams.forEach(stream -> stream.forEachMovement(check));
    check.reportViolations(history.walletIds(), violations);
    HistoryChecker.checkSnapshots(
        List.of(fixture.takeSnapshot()), history.sumDeposits(), violations);
  }

  private static void refuseField(String field, boolean isSet) {
    if (isSet) {
      throw new IllegalArgumentException("the settlement tier does not support " + field);
    }
  }
}
