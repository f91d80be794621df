package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.bench.Benchmark;
import org.offpay.bench.Progress;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.load.RunResult;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.ServerActivity;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.TestCluster;

/** Whole phones, each with a connection of its own, on servers that skip their warm-up. */
class PhoneBenchmarkTest {
  private static final String WORKLOAD =
      """
    {"wallet_count": 600, "payer_count": 400, "payee_count": 40, "copies": {"min": 1, "max": 2},
     "packets_per_request": {"min": 1, "max": 9}, "requests_per_connection": 1,
     "synchronization": {"balance_fraction": 1, "top_up_fraction": 0.5,
                         "seller_fraction": 0.2, "seller_packets": 5},
     "balance_reads_per_s": 0, "allowance_issues_per_s": 0,
     "phases": [{"duration_s": 6, "uploads_per_s": 100}], %s}
    """;

  @Test
  void run_siteLosesPower_servesEveryPhoneAndAccountsForEveryServer() throws Exception {
    Workload workload =
        WorkloadParser.parse(
            WORKLOAD.formatted(
                """
    "datagram_fraction": 0.5, "site_round_trip_ms": 20,
    "faults": [{"at_s": 2, "action": "power_loss", "target": "site", "duration_s": 2}]
    """));
    LocalClusterOptions options =
        new LocalClusterOptions(3, 3).withMaxCpuCount(2).withSiteCount(3).withShardCount(2);

    RunResult result;
    try (TargetCluster target = TargetCluster.start(options, workload)) {
      result = new Benchmark(workload, new Progress(line -> {})).run(target);
    }

    Report report = result.report();
    assertThat(report.violations()).isEmpty();
    int phoneCount = result.history().plan().timedUploads().getRequestCount();
    assertThat(report.traffic().phoneLatencyMs().count()).isEqualTo(phoneCount);
    assertThat(report.traffic().readLatencyMs().count()).isEqualTo(phoneCount);
    assertThat(result.history().timedReads().listReads())
        .hasSameSizeAs(result.history().plan().readWallets());
    assertThat(report.traffic().phoneLatencyMs().p50())
        .isGreaterThan(workload.siteRoundTripMillis());
    assertThat(report.resources().shards()).hasSize(2);
    List<ServerId> faulted =
        report.faults().get(0).servers().stream()
            .map(period -> ServerId.parse(period.server()))
            .toList();
    int site = faulted.get(0).index();
    assertThat(faulted).containsExactlyInAnyOrder(ServerId.ofNode(site), ServerId.ofGateway(site));
    ServerActivity activity = report.resources().activity();
    assertThat(activity.servers())
        .hasSize(6)
        .allSatisfy(server -> assertThat(server.userSeconds()).isPositive());
    assertThat(activity.coreCount())
        .isGreaterThanOrEqualTo(Runtime.getRuntime().availableProcessors());
    assertThat(activity.verificationCount()).isGreaterThan(report.traffic().newPaymentCount() / 2);
    assertThat(activity.signatureCount()).isGreaterThan(report.traffic().newPaymentCount() / 2);
    assertThat(report.formatSummary())
        .contains("WHERE THE TIME GOES", "times the limit", "payments settled/s");
  }

  @Nested
  class OnRunningCluster {
    @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

    @Test
    void run_balancesChangedBehindThePhones_failsChecks5To7() throws Exception {
      Workload workload = WorkloadParser.parse(WORKLOAD.formatted("\"seed\": 3"));
      GeneratorId generator = new GeneratorId("a", 0, 1);
      Benchmark benchmark = new Benchmark(workload, generator, new Progress(line -> {}));

      RunResult result;
      try (BankConnection bank = new BankConnection(test.getCluster().getDirectory())) {
        result =
            benchmark.run(
                TargetCluster.attach(test.getCluster()), () -> depositIntoPayees(bank, workload));
      }

      assertThat(result.report().violations())
          .map(text -> text.substring(0, text.indexOf(':')))
          .containsOnly("check 5", "check 6", "check 7");
      // A top-up or a further page would otherwise add a handshake to every second phone.
      assertThat(result.report().resources().activity().handshakeCount())
          .isLessThan(result.report().traffic().phoneLatencyMs().count() * 4 / 3);
    }
  }

  private static void depositIntoPayees(BankConnection bank, Workload workload) {
    for (int rank = 0; rank < workload.payeeCount(); rank++) {
      String reference = "bench-a-0-" + (workload.payerCount() + rank);
      WalletId payee =
          bank.callBank(BankCalls.findWallet(reference, Consistency.STRONG)).value().wallet();
      bank.callBank(BankCalls.depositFunds(TransactionRequest.of(payee, 1_000_000, "unplanned")));
    }
  }
}
