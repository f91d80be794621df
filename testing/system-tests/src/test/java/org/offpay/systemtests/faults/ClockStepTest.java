package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.ServerClocks.TOLERANCE_MILLIS;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.ClockSkewAgent;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.ServerClocks;
import org.offpay.systemtests.support.TestCluster;

/** The wall clocks of running servers step, and come back. */
class ClockStepTest {
  private static final int SHARD = 1;

  /** Past the upload deadline and the retention of a default allowance. */
  private static final Duration STEP = Duration.ofDays(365);

  private static final String GAP_METRIC = "offpay_shard_clock_gap_seconds";
  private static final ServerId GATEWAY = ServerId.ofGateway(0);

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @TempDir Path directory;

  private LocalCluster cluster;
  private ServerClocks clocks;
  private List<ServerId> servers;
  private SamplePayer payer;
  private SampleWallet payee;
  private SamplePayment firstPayment;
  private Verdict firstReceipt;
  private int paymentCount;

  @BeforeEach
  void startServersWithAgents() throws IOException {
    cluster = test.getCluster();
    clocks = new ServerClocks(cluster);
    servers = cluster.getServers().listServers();
    clocks.restartServers(Duration.ZERO);
    payer = test.createPayer(SHARD);
    payee = test.createWallet(2);
    firstPayment = payer.createPayment(paymentCount++, payee, 1);
    firstReceipt = test.settlePayment(firstPayment);
    waitUntilExpiryAdvances();
  }

  @Test
  void payments_subsetsOfClocksStepAndReturn_settleAtTrueTime() throws IOException {
    List<ServerId> nodes = test.waitForReplicas(SHARD);
    try (FollowerProcess follower = startFollower(Duration.ZERO)) {
      follower.waitUntilSaved();
      for (Duration offset : List.of(STEP, STEP.negated())) {
        ServerClocks.stepClock(directory, follower.getAddress(), offset);
        for (List<ServerId> subset :
            List.of(
                servers,
                nodes.subList(0, 2),
                nodes.subList(1, 3),
                List.of(nodes.get(0), GATEWAY))) {
          clocks.stepClocks(subset, offset);
          assertTimeIsTrue();
          clocks.stepClocks(subset, Duration.ZERO);
        }
        follower.waitUntilSaved();
        assertThat(follower.readSavedUntilMillis()).isLessThan(System.currentTimeMillis());
        assertThat(readLagSeconds(follower)).isBetween(0.0, 600.0);
      }
    }

    clocks.restartServers(STEP);
    assertTimeIsTrue();
    assertThat(test.sumMetric(nodes.get(0), GAP_METRIC)).isGreaterThan(STEP.toSeconds() / 2.0);
    clocks.stepClocks(servers, Duration.ZERO);
    assertTimeIsTrue();
    assertThat(test.sumMetric(nodes.get(0), GAP_METRIC)).isBetween(-600.0, 600.0);

    clocks.restartServers(List.of(nodes.get(0), GATEWAY), STEP.negated());
    test.waitForReplicas(SHARD);
    assertTimeIsTrue();
    test.assertTransferred(payer, payee, paymentCount);
    test.assertLedgerConsistent();

    // A follower with a clock that is behind has no node to catch up with.
    cluster.getServers().stopAll();
    try (FollowerProcess follower = startFollower(STEP.negated())) {
      waitUntilAsserted(() -> assertThat(readLagSeconds(follower)).isBetween(2.0, 600.0));
    }
  }

  @Test
  void expiry_machinesBootWithLaterClocks_waitsForConfirmation() throws IOException {
    SamplePayment shutdownPayment = payer.createPayment(paymentCount++, payee, 1);
    clocks.rebootServers(STEP);
    waitUntilExpiryAdvances();

    assertThat(readState().timeMillis())
        .isCloseTo(System.currentTimeMillis() + STEP.toMillis(), TOLERANCE_MILLIS);
    test.settlePayment(payer.createPayment(paymentCount++, payee, 1));

    clocks.stepClocks(servers, Duration.ZERO);
    waitUntilAsserted(
        () -> assertThat(readState().timeMillis()).isLessThan(System.currentTimeMillis()));
    assertTimeIsTrue();

    clocks.stepClocks(servers, STEP);
    assertThat(test.tryCommand("expiry", "advance", Instant.now().toString()).requireFailure())
        .contains("does not match the given time");
    assertTimeIsTrue();
    // A shutdown outlasts the allowance and its margin, but the operator has stopped expiry.
    test.runCommand("expiry", "stop");
    test.runCommand("expiry", "advance", Instant.now().plus(STEP).toString());
    test.runCommand("expiry", "resume");
    assertThat(test.settlePayment(shutdownPayment).decidedAtMillis())
        .isCloseTo(System.currentTimeMillis() + STEP.toMillis(), TOLERANCE_MILLIS);

    test.runCommand("expiry", "advance", Instant.now().plus(STEP).toString());
    waitUntilAsserted(
        () ->
            assertThat(readExpiryCursorMillis())
                .isCloseTo(System.currentTimeMillis() + STEP.toMillis(), TOLERANCE_MILLIS));
    waitUntilAsserted(() -> assertThat(readState().liveAllowanceCount()).isZero());
    assertThat(test.uploadPayment(payer.createPayment(paymentCount, payee, 1)).outcome())
        .isIn(Outcome.EXPIRED, Outcome.RETIRED);
    assertThat(test.sumMetric(ServerId.ofNode(0), GAP_METRIC)).isBetween(-600.0, 600.0);
  }

  /** Covers a signed request, a new allowance, and a payment and a copy from before the step. */
  private void assertTimeIsTrue() throws IOException {
    waitUntilExpiryAdvances();
    long nowMillis = System.currentTimeMillis();
    assertThat(test.settlePayment(payer.createPayment(paymentCount++, payee, 1)).decidedAtMillis())
        .isCloseTo(nowMillis, TOLERANCE_MILLIS);
    assertThat(test.uploadPayment(payer.resealPayment(firstPayment))).isEqualTo(firstReceipt);
    assertThat(test.createPayer(SHARD).allowance().expiresAtMillis())
        .isCloseTo(payer.allowance().expiresAtMillis(), TOLERANCE_MILLIS);
  }

  /** Expiry that stands still would hide a wrong time. */
  private void waitUntilExpiryAdvances() {
    cluster.waitForLeader(SHARD);
    long startMillis = readExpiryCursorMillis();
    waitUntilAsserted(
        () -> assertThat(readExpiryCursorMillis()).isGreaterThan(startMillis + 1_500));
    assertThat(readExpiryCursorMillis()).isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS);
  }

  private FollowerProcess startFollower(Duration offset) throws IOException {
    return new FollowerProcess(
        cluster,
        directory.resolve("backup"),
        Map.of("OFFPAY_JAVA_OPTS", ClockSkewAgent.createJavaOption(directory, offset)));
  }

  private static double readLagSeconds(FollowerProcess follower) {
    return MonitoringClient.sumSeries(follower.fetchMetrics(), "offpay_backup_lag_seconds");
  }

  private long readExpiryCursorMillis() {
    return readState().expiryTimeMillis() + Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS;
  }

  private ShardState readState() {
    return cluster.getAdmin().getLedger().callShard(SHARD, new ReadShard()).join();
  }
}
