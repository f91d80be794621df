package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

class HealingTest {
  private static final ServerId LOST_NODE = ServerId.ofNode(0);

  @RegisterExtension
  final TestCluster test =
      new TestCluster(
          new LocalClusterOptions(3, 1).withSiteCount(3),
          (directory, layout) ->
              ClusterProvisioner.createCluster(directory, layout.withShardCount(1)));

  @AutoClose private final PortAllocator ports = new PortAllocator();

  @Test
  void healing_siteIsLostAndReturns_survivesAPowerLossAndRestoresTheSpread() throws IOException {
    LocalCluster cluster = test.getCluster();
    ClusterAdmin admin = cluster.getAdmin();
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.createWallet(0);
    String zone = admin.fetchTopology().getNode(1).zone();
    String address = ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString();
    test.runCommand("topology", "add-node", address + "@" + zone);
    cluster.getServers().startAll();
    test.runCommand("healing", "pause");
    test.runCommand("healing", "set-delay", "5s");

    cluster.killServer(LOST_NODE);
    test.settlePayment(payer.createPayment(0, payee, 100));
    waitUntilAsserted(
        () ->
            assertThat(test.tryCommand("status").output())
                .contains(
                    "the loss of zone " + zone + " would stop shards [0], until",
                    "Healing of shards [0] waits for 'offpay healing resume' to replace node-0."));
    assertThat(test.sumMetric(cluster.waitForLeader(0), "offpay_shard_live_zone_risk")).isOne();
    assertThat(admin.fetchTopology().getShard(0).replicas()).containsExactly(0, 1, 2);

    test.runCommand("healing", "resume");
    waitForReplicas(List.of(1, 2, 3));
    cluster.powerOffNode(ServerId.ofNode(1));
    cluster.startServer(ServerId.ofNode(1));
    waitForReplicas(List.of(1, 2, 3));
    test.settlePayment(payer.createPayment(1, payee, 100));

    cluster.startServer(LOST_NODE);
    waitUntilAsserted(
        () -> assertThat(admin.fetchTopology().getShard(0).replicas()).contains(0, 2));
    assertThat(test.runCommand("status", "--wait", "100")).contains("healthy");
    test.settlePayment(payer.createPayment(2, payee, 100));
    test.assertTransferred(payer, payee, 300);
    test.assertLedgerConsistent();
  }

  private void waitForReplicas(List<Integer> nodeIds) {
    waitUntilAsserted(
        () -> {
          ShardStatus shard = test.getCluster().getAdmin().readStatus().shards().get(0);
          assertThat(shard.placement().replicas()).isEqualTo(nodeIds);
          assertThat(shard.isFullyReplicated()).isTrue();
        });
  }
}
