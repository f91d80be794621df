package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.ServerClocks.TOLERANCE_MILLIS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.protocol.Allowance;
import org.offpay.systemtests.support.ServerClocks;
import org.offpay.systemtests.support.TestCluster;

/** Adds shards while every clock is wrong. Three of the six nodes host no shard before. */
class AddedShardTimeTest {
  private static final Duration STEP = Duration.ofDays(8);

  @RegisterExtension
  final TestCluster test =
      new TestCluster(
          new LocalClusterOptions(6, 1),
          (directory, layout) ->
              ClusterProvisioner.createCluster(directory, layout.withShardCount(1)));

  @Test
  void addShards_clocksAreBehindOrAhead_newShardsHaveTrueTime() throws IOException {
    ServerClocks clocks = new ServerClocks(test.getCluster());
    List<ServerId> servers = test.getCluster().getServers().listServers();
    waitUntilExpiryTimeIsTrue(0);
    // Otherwise each node would cap its clock at the true time.
    clocks.rebootServers(STEP);

    clocks.stepClocks(servers, STEP.negated());
    test.runCommand("topology", "add-shards", "--total=2");
    assertThat(test.waitForReplicas(1)).doesNotContainAnyElementsOf(test.waitForReplicas(0));
    assertReceiptHasTrueTime(1);

    clocks.stepClocks(servers, STEP);
    test.runCommand("topology", "add-shards", "--total=3");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(readState(2).timeMillis())
                .isCloseTo(System.currentTimeMillis() + STEP.toMillis(), TOLERANCE_MILLIS));
    waitUntilExpiryTimeIsTrue(2);

    test.runCommand("expiry", "stop");
    test.runCommand("topology", "add-shards", "--total=4");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    test.getCluster()
                        .getAdmin()
                        .getLedger()
                        .callShard(3, new ReadExpiry())
                        .join()
                        .isStopped())
                .isTrue());
    clocks.stepClocks(servers, Duration.ZERO);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(readState(2).timeMillis())
                .isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS));
  }

  private void assertReceiptHasTrueTime(int shard) throws IOException {
    SamplePayment payment = test.createPayer(shard).createPayment(0, test.createWallet(0), 1);
    assertThat(test.settlePayment(payment).decidedAtMillis())
        .isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS);
  }

  private void waitUntilExpiryTimeIsTrue(int shard) {
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(readState(shard).expiryTimeMillis() + Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS)
                .isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS));
  }

  private ShardState readState(int shard) {
    return test.getCluster().getAdmin().getLedger().callShard(shard, new ReadShard()).join();
  }
}
