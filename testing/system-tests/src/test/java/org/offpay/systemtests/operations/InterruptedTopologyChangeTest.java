package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.KeyOperations;
import org.offpay.admin.ServerId;
import org.offpay.admin.ShardMover;
import org.offpay.admin.TopologyEditor;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.Recipient;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.systemtests.support.TestCluster;

class InterruptedTopologyChangeTest {
  @RegisterExtension
  final TestCluster test =
      new TestCluster(
          new LocalClusterOptions(3, 1),
          (directory, layout) ->
              ClusterProvisioner.createCluster(directory, layout.withShardCount(1)));

  @AutoClose private final PortAllocator ports = new PortAllocator();

  @Test
  void topology_repeatedAfterItsCommitAndNewNodeIsDead_completes() throws IOException {
    ClusterAdmin admin = test.getCluster().getAdmin();
    Topology initial = admin.fetchTopology();
    String address = ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString();
    test.runCommand("topology", "add-node", address);
    admin.getDirectory().writeTopology(initial);
    assertThat(test.runCommand("topology", "add-node", address)).contains("node-3");
    assertThat(admin.getDirectory().readTopology().nodes()).hasSize(4);
    assertThat(new KeyOperations(admin).fetchRing().recipients())
        .map(Recipient::name)
        .contains("node-3");
    Topology.Shard moving = new Topology.Shard(0, List.of(0, 1, 3), 0, Topology.ShardState.ACTIVE);
    publishPlacement(moving);
    new ShardMover(admin, progress -> {}).rebalanceShards();
    assertThat(admin.fetchTopology().getShard(0).replicas()).containsExactly(0, 1, 2);

    publishPlacement(moving);

    test.runCommand("topology", "remove", "node-3");
    test.runCommand("topology", "remove", "node-3");

    assertThat(new KeyOperations(admin).fetchRing().recipients())
        .map(Recipient::name)
        .contains("node-2")
        .doesNotContain("node-3");
    assertThat(admin.fetchTopology().nodes()).isEqualTo(initial.nodes());
    assertThat(admin.fetchTopology().getShard(0).replicas()).containsExactly(0, 1, 2);
  }

  @Test
  void addGateway_interruptedBeforeItsTopologyUpdate_isUndoneByRepetitionOrRemoval()
      throws IOException {
    ClusterAdmin admin = test.getCluster().getAdmin();
    TopologyEditor editor = new TopologyEditor(admin);
    String address = ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString();
    Topology initial = admin.fetchTopology();
    DocumentWatcher<Topology> watcher = admin.getLedger().getTopologyWatcher();
    ServerId first = editor.addGateway(address, null);
    watcher.update(topology -> topology.withGateways(initial.gateways())).join();

    ServerId second = editor.addGateway(address, null);
    assertRevoked(first);

    watcher.update(topology -> topology.withGateways(initial.gateways())).join();
    editor.removeServer(second, new ShardMover(admin, progress -> {}), /* discardsSpool= */ false);
    assertRevoked(second);
  }

  @Test
  void addGateway_interruptedWithAnotherOfflineDirectory_isUndoneByTheNextAddition(
      @TempDir Path olderCopy) throws IOException {
    ClusterAdmin admin = test.getCluster().getAdmin();
    Path offline = admin.getDirectory().getOfflineDirectory();
    PathUtils.copyDirectory(offline, olderCopy);
    String address = ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString();
    Topology initial = admin.fetchTopology();
    ServerId interrupted = new TopologyEditor(admin).addGateway(address, null);
    admin
        .getLedger()
        .getTopologyWatcher()
        .update(topology -> topology.withGateways(initial.gateways()))
        .join();
    PathUtils.deleteDirectory(admin.getDirectory().getServerDirectory(interrupted));
    PathUtils.cleanDirectory(offline);
    PathUtils.copyDirectory(olderCopy, offline);

    new TopologyEditor(admin).addGateway(address, null);

    assertRevoked(interrupted);
  }

  @Test
  void remove_leaderWhileAnotherMemberIsDown_completes() throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayment payment = test.createPayer(0).createPayment(0, test.createWallet(0), 100);
    test.runCommand(
        "topology", "add-node", ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString());
    cluster.getServers().startAll();
    test.waitForReplicas(0);
    cluster.killServer(ServerId.ofNode(1));

    test.runCommand("topology", "remove", "node-0");

    cluster.killServer(ServerId.ofNode(0));
    test.settlePayment(payment);
  }

  private void assertRevoked(ServerId gateway) {
    ClusterAdmin admin = test.getCluster().getAdmin();
    assertThat(admin.fetchTopology().isHolderRevoked(gateway.toString())).isTrue();
    assertThat(new KeyOperations(admin).fetchRing().recipients())
        .extracting(Recipient::name)
        .contains("gateway-0")
        .doesNotContain(gateway.toString());
  }

  private void publishPlacement(Topology.Shard shard) {
    test.getCluster()
        .getAdmin()
        .getLedger()
        .getTopologyWatcher()
        .update(topology -> topology.withShards(List.of(shard)))
        .join();
  }
}
