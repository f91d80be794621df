package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.Address;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.ClockSkewAgent;
import org.offpay.systemtests.support.TestCluster;

class ClockSkewTest {
  private static final int SHARD = 1;
  private static final Offset<Long> TOLERANCE_MILLIS =
      Offset.offset(Duration.ofMinutes(10).toMillis());

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void upload_leaderAndGatewayClocksWrongByAYear_changesNoOutcome(int offsetDays)
      throws IOException {
    SamplePayer payer = test.createPayer(SHARD);
    SampleWallet payee = test.createWallet(2);
    SamplePayment earlier = payer.createPayment(0, payee, 100);
    Verdict earlierReceipt = test.settlePayment(earlier);

    restartWithOffset(test.waitForReplicas(SHARD).get(0), Duration.ofDays(offsetDays));
    restartWithOffset(ServerId.ofGateway(0), Duration.ofDays(offsetDays));
    test.waitForReplicas(SHARD);

    // A new leader holds expiry back for a few seconds, which would hide a wrong time.
    long electionMillis = System.currentTimeMillis();
    waitUntilAsserted(
        () -> {
          test.createPayer(SHARD);
          assertThat(readExpiryTimeMillis()).isGreaterThan(electionMillis);
        });
    assertThat(readExpiryTimeMillis()).isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS);
    assertThat(test.settlePayment(payer.createPayment(1, payee, 20)).decidedAtMillis())
        .isCloseTo(System.currentTimeMillis(), TOLERANCE_MILLIS);
    assertThat(test.uploadPayment(payer.resealPayment(earlier))).isEqualTo(earlierReceipt);
    assertThat(test.createPayer(SHARD).allowance().expiresAtMillis())
        .isCloseTo(payer.allowance().expiresAtMillis(), TOLERANCE_MILLIS);
    test.assertTransferred(payer, payee, 120);
    test.assertLedgerConsistent();
  }

  private void restartWithOffset(ServerId server, Duration offset) throws IOException {
    LocalCluster cluster = test.getCluster();
    String agentOption =
        ClockSkewAgent.createJavaOption(cluster.getDirectory().getServerDirectory(server), offset);
    cluster.killServer(server);
    cluster.getServers().startServer(server, List.of(agentOption));
    cluster.waitUntilCaughtUp(server);

    Address monitoringAddress = server.getMonitoringAddress(cluster.getDirectory().readTopology());
    long dateHeaderMillis =
        URI.create("http://" + monitoringAddress + "/health").toURL().openConnection().getDate();
    assertThat(dateHeaderMillis)
        .as("clock of %s", server)
        .isCloseTo(System.currentTimeMillis() + offset.toMillis(), TOLERANCE_MILLIS);
  }

  private long readExpiryTimeMillis() {
    return test.getCluster()
        .getAdmin()
        .getLedger()
        .callShard(SHARD, new ReadShard())
        .join()
        .expiryTimeMillis();
  }
}
