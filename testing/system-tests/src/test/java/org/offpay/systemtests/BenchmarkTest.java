package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.bench.BackgroundTasks;
import org.offpay.bench.BenchmarkJson;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Runs each mode of {@code offpay bench} with a small workload. */
class BenchmarkTest {
  private static final int UPLOAD_COUNT = 1200;

  @TempDir Path directory;

  @Test
  void bench_everyFieldOnItsOwnCluster_passesAndWritesBothFiles() throws IOException {
    String workload =
        writeWorkload(
            """
            "resealed_fraction": 0.2, "requests_per_connection": 5, "gateway_zipf_exponent": 1,
            "invalid_fractions": {"forged": 0.05, "tampered": 0.05, "expired": 0.05,
                                  "overspend": 0.05, "serial_conflict": 0.05, "garbage": 0.05},
            "history": {"settled_payments": 300, "replay_fraction": 0.1, "live_allowances": 50},
            "synchronization": {"balance_fraction": 0.7, "top_up_fraction": 0.3,
                                "seller_fraction": 0.2, "seller_packets": 4},
            "expiring_allowances": {"fraction": 0.3, "at_s": 1}, "expiry_margin_s": 1,
            "uplink": {"slow_fraction": 0.1, "slow_bytes_per_s": 20000, "hangup_fraction": 0.2,
                       "abandoned_fraction": 0.5, "datagram_loss_fraction": 0.1},
            "datagram_fraction": 0.8,
            "junk_connections": 1,
            "faults": [{"at_s": 2, "action": "kill", "target": "node", "duration_s": 1}]
            """);

    CommandResult.runOffpay("bench", workload, formatOption("report"), formatOption("history"))
        .requireSuccess();

    JsonNode report = readReport();
    assertThat(report.get("upload_count").asInt()).isEqualTo(UPLOAD_COUNT);
    assertThat(report.findValues("payment_count").stream().mapToLong(JsonNode::asLong).sum())
        .isPositive()
        .isEqualTo(report.get("new_payment_count").asLong());
    assertThat(report.at("/faults/0/recovered_after_s").asDouble()).isPositive();
    assertThat(report.get("datagram_share").asDouble()).isStrictlyBetween(0.0, 1.0);
    assertThat(report.at("/datagrams/read_count").asLong()).isPositive();
    assertThat(report.at("/phone_latency_ms/count").asLong()).isPositive();
    assertThat(report.findValues("settled_count").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(report.get("new_payment_count").asLong());
    assertThat(report.get("junk_verdict_count").asLong()).isPositive();
    assertThat(Files.readString(directory.resolve("history")))
        .contains("\"outcome\":\"overspend\"", "\"outcome\":\"expired\"", "\"outcome\":null");
  }

  @Test
  void bench_moreFaultsThanNodes_isRefused() throws IOException {
    String workload = writeWorkload("\"faults\": [{\"count\": 4}]");

    assertThat(CommandResult.runOffpay("bench", workload, formatOption("report")).requireFailure())
        .contains("faults need 4 nodes");
  }

  @Nested
  class OnRunningCluster {
    @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));

    @Test
    void bench_settlementTierThenTwoGenerators_passOnTheSameCluster() throws Exception {

      test.runCommand(
          "bench", "--tier=settlement", writeWorkload("\"seed\": 2"), formatOption("report"));
      assertThat(readReport().get("new_payment_count").asLong()).isPositive();

      String workload =
          writeWorkload(
              """
              "payee_zipf_exponent": 0, "uplink": {"hangup_fraction": 0.1},
              "synchronization": {"balance_fraction": 1, "top_up_fraction": 0.5, "seller_fraction": 0.2}
              """);
      try (BackgroundTasks generators = new BackgroundTasks("generator")) {
        for (int index : new int[] {0, 1}) {
          String report = "--report=" + directory.resolve("part-" + index);
          generators.startTask(
              () ->
                  test.runCommand(
                      "bench", workload, report, "--run-id=a", "--partition=" + index + "/2"));
        }
        generators.waitForAll();
      }
      CommandResult.runOffpay(
              "bench",
              "merge",
              formatOption("report"),
              directory + "/part-0",
              directory + "/part-1")
          .requireSuccess();

      assertThat(readReport().get("upload_count").asInt()).isEqualTo(UPLOAD_COUNT);
      assertThat(readReport().get("node_cpu_s").asDouble()).isPositive();
      assertThat(readReport().get("max_gateway_rss_mib").asDouble()).isPositive();
    }
  }

  /** Returns the option that names a small workload with these further JSON members. */
  private String writeWorkload(String members) throws IOException {
    Files.writeString(
        directory.resolve("workload"),
        """
        {"wallet_count": 500, "payer_count": 200, "payee_count": 40, "copies": {"min": 1, "max": 3},
         "phases": [{"duration_s": 4, "uploads_per_s": 300}], "packets_per_request": {"max": 10},
         "balance_reads_per_s": 30, "allowance_issues_per_s": 5, %s}
        """
            .formatted(members));
    return formatOption("workload");
  }

  private String formatOption(String name) {
    return "--" + name + "=" + directory.resolve(name);
  }

  private JsonNode readReport() throws IOException {
    return BenchmarkJson.MAPPER.readTree(directory.resolve("report").toFile());
  }
}
