package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.DirectedLink;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

/** Nodes that run, but are slow or can be reached only in part. */
class SlowNodeTest {
  private static final int SHARD = 1;

  @RegisterExtension
  final TestCluster test =
      new TestCluster(new LocalClusterOptions(3, 1).withPartitionSupport().withSlowDiskSupport());

  private LocalCluster cluster;
  private SamplePayer payer;
  private SampleWallet payee;
  private List<ServerId> replicas;
  private ServerId leader;

  @BeforeEach
  void createCustomers() throws IOException {
    cluster = test.getCluster();
    payer = test.createPayer(SHARD);
    payee = test.createWallet(0);
    replicas = test.waitForReplicas(SHARD);
    leader = replicas.get(0);
  }

  @Test
  void leader_cutOffFromTheGatewayAndOneFollower_settlesThroughTheOtherAndIsAvoided()
      throws IOException {
    NetworkPartition isolation = cluster.getNetwork().isolateFromOtherKind(leader);
    NetworkPartition cut =
        cluster.getNetwork().blockTraffic(new DirectedLink(replicas.get(1), leader)::equals);

    test.settlePayment(payer.createPayment(0, payee, 100));
    test.assertTransferred(payer, payee, 100);
    cut.heal();
    waitUntilAvoided("gateways", "most gateways reach it only through another node");

    isolation.heal();
    test.assertLedgerConsistent();
  }

  @Test
  void leader_stutters_isAvoided() throws IOException {
    try (Closeable stutter =
        cluster.startStutter(leader, Duration.ofMillis(300), Duration.ofMillis(400))) {
      waitUntilAvoided("pauses", "its process pauses or lacks CPU");
      test.settlePayment(payer.createPayment(0, payee, 100));
    }
  }

  @Test
  void allDisksSlow_leaderKilled_settlesWithinThePromisedTime() throws IOException {
    for (ServerId node : replicas) {
      cluster.setSyncDelay(node, Duration.ofSeconds(2));
    }
    long startNanos = System.nanoTime();
    test.settlePayment(payer.createPayment(0, payee, 100));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(2));

    cluster.killServer(leader);

    test.settlePayment(payer.createPayment(1, payee, 20));
  }

  private void waitUntilAvoided(String cause, String description) {
    waitUntilAsserted(
        () -> {
          assertThat(test.tryCommand("status").output())
              .contains(leader + ": avoided as leader, because " + description);
          assertThat(test.fetchMetrics(leader))
              .contains("offpay_shard_avoided{cause=\"" + cause + "\",shard=\"" + SHARD + "\"} 1");
          assertThat(cluster.waitForLeader(SHARD)).isNotEqualTo(leader);
        });
  }
}
