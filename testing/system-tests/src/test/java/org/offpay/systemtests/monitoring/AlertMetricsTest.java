package org.offpay.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.TestCluster;

class AlertMetricsTest {
  private static final Path RULES_FILE =
      Path.of(System.getProperty("offpay.home"), "share/prometheus/alerts.yml");
  private static final ServerId GATEWAY = ServerId.ofGateway(0);
  private static final ServerId NODE = ServerId.ofNode(0);

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Test
  void scrape_newCluster_exportsEveryMetricOfTheRules(@TempDir Path directory) throws IOException {
    String metrics;
    try (FollowerProcess follower =
        new FollowerProcess(test.getCluster(), directory.resolve("backup"))) {
      waitUntilAsserted(
          () -> assertThat(follower.fetchMetrics()).doesNotContain("lag_seconds +Inf"));
      metrics = test.fetchMetrics(NODE) + test.fetchMetrics(GATEWAY) + follower.fetchMetrics();
    }

    assertThat(Pattern.compile("offpay_\\w+").matcher(Files.readString(RULES_FILE)).results())
        .isNotEmpty()
        .allSatisfy(
            name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "(\\{.*})? \\d"));
    assertMetricsAndAlertsDocumented(metrics);
    assertThat(MonitoringClient.sumSeries(test.fetchMetrics(GATEWAY), "offpay_disk_free_bytes"))
        .isPositive();
    assertThat(
            new CertificateAuthority(test.getCluster().getDirectory().getPath()).listCertificates())
        .filteredOn(certificate -> certificate.identity().name().equals(NODE.toString()))
        .extracting(certificate -> certificate.expiresAtMillis() / 1000.0)
        .containsExactly(
            MonitoringClient.sumSeries(
                test.fetchMetrics(NODE), "offpay_tls_certificate_expiry_timestamp_seconds"));
  }

  @Test
  void scrape_failedFullAudit_reportsItUntilAFullAuditPasses() throws IOException {
    AuditResult failure = AuditResult.of(AuditResult.Scope.FULL, test.getBank().takeSnapshot(), 3);
    test.getBank().getBankApi().execute(BankCalls.recordAudit(failure));
    test.runCommand("audit");
    test.getCluster().wipeDisk(GATEWAY);
    test.getCluster().getServers().startAll();

    waitUntilAsserted(
        () ->
            assertThat(test.fetchMetrics(GATEWAY))
                .contains(
                    "offpay_audit_violations{scope=\"full\"} 3.0",
                    "offpay_audit_violations{scope=\"totals\"} 0.0"));

    test.runCommand("audit", "--full");
    assertThat(test.fetchMetrics(GATEWAY)).contains("offpay_audit_violations{scope=\"full\"} 0.0");
  }

  private static void assertMetricsAndAlertsDocumented(String metrics) throws IOException {
    StringBuilder manual = new StringBuilder();
    for (String page :
        List.of(
            "operation/monitoring", "operation/damage", "internals/node", "internals/gateway")) {
      manual.append(Files.readString(Path.of("../../docs", page + ".md")));
    }
    // The gateway's page omits the prefix of its metrics, and the table of alerts omits theirs.
    Pattern names =
        Pattern.compile(
            "(?:# TYPE (?=offpay_)(?:offpay_gateway_)?|alert: Offpay)(\\w+?)(?:_max)?\\s");

    assertThat(
            names
                .matcher(metrics + Files.readString(RULES_FILE))
                .results()
                .map(match -> match.group(1)))
        .contains("uploads_total", "offpay_shard_leader", "ServerDown")
        .filteredOn(name -> !Pattern.compile("`" + name + "[`{]").matcher(manual).find())
        .as("metrics and alerts without a row in the manual")
        .isEmpty();
  }
}
