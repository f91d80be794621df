package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.consensus.RaftHost;
import org.offpay.localcluster.LocalServers;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.MachineCapacity;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class ClusterCommandTest {
  @TempDir private Path root;

  @Test
  void cluster_onlyNodeReplacedThenRestartedAndStopped_keepsTheLedger() throws IOException {
    ClusterDirectory directory = ClusterDirectory.of(root.resolve("my cluster"));
    String option = "--directory=" + directory.getPath();
    try (PortAllocator ports = new PortAllocator()) {
      assertThat(
              CommandResult.runOffpay("cluster", "up", option, "--nodes=1", "--gateways=1")
                  .requireSuccess())
          .contains("The cluster is healthy.");
      // Otherwise another test can take the ports while the servers are stopped.
      ports.claimBlockOf(directory.readTopology().getNode(0).address().port());
      try (SampleBank bank = new SampleBank(directory)) {
        SampleWallet wallet =
            bank.createPayer(bank.createWallet("Alice"), 500, AllowanceRequest.of(200)).wallet();

        rebootOnlyNode(directory);
        replaceOnlyNode(directory, ports);
        assertThat(bank.readBalance(wallet).balance()).isEqualTo(300);
        CommandResult.runOffpay("cluster", "restart", option).requireSuccess();
        CommandResult.runOffpay(
                Map.of("OFFPAY_CLUSTER", directory.getPath().toString()), "cluster", "down")
            .requireSuccess();
        assertThat(CommandResult.runOffpay("status", "--cluster=" + directory.getPath()).output())
            .contains("node-1: no response", "gateway-0: no response");
        assertThat(CommandResult.runOffpay("cluster", "up", option, "--nodes=3").requireFailure())
            .contains("the existing cluster has 1");
        RaftHost.deleteRecoveryRecords(directory.readConfig().clusterId());
        CommandResult.runOffpay(
                Map.of("OFFPAY_CLUSTER", directory.configFile().toString()), "cluster", "up")
            .requireSuccess();

        assertThat(bank.readBalance(wallet).balance()).isEqualTo(300);
      }
    } finally {
      CommandResult.runOffpay("cluster", "down", option, "--delete");
    }
    assertThat(directory.getPath()).doesNotExist();
  }

  @Test
  void clusterDown_directoryOfAClusterOnOtherHosts_deletesNothing() throws IOException {
    String option = "--directory=" + root;
    CommandResult.runOffpay(
            Map.of("OFFPAY_CLUSTER", root.toString()), "init", "--nodes=a,b,c", "--gateways=d")
        .requireSuccess();

    assertThat(CommandResult.runOffpay("cluster", "down", option, "--delete").requireFailure())
        .contains("never started");
    assertThat(root.resolve("offline")).isNotEmptyDirectory();
    assertThat(ClusterDirectory.of(root).readTopology().shards()).hasSize(12);
  }

  /**
   * The disk and {@code cluster.json} could be from an old image, so {@code status} starts nothing.
   */
  private static void rebootOnlyNode(ClusterDirectory directory) throws IOException {
    String option = "--cluster=" + directory.getPath();
    LocalServers servers =
        new LocalServers(directory, MachineCapacity.detect(), /* warmedUp= */ false);
    servers.getProcess(ServerId.ofNode(0)).kill();
    RaftHost.deleteRecoveryRecords(directory.readConfig().clusterId());
    servers.startServer(ServerId.ofNode(0), List.of());
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(CommandResult.runOffpay("status", option).output())
                .contains("its log names no other member"));

    assertThat(CommandResult.runOffpay("override-recovery", "node-0", option).requireFailure())
        .contains("second ledger");
    CommandResult.runOffpay("override-recovery", "node-0", "--accept-data-loss", option)
        .requireSuccess();
  }

  /** The old and the new replica set have no member in common. */
  private static void replaceOnlyNode(ClusterDirectory directory, PortAllocator ports)
      throws IOException {
    String option = "--cluster=" + directory.getPath();
    String address = ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString();
    CommandResult.runOffpay("topology", "add-node", address, option).requireSuccess();
    CommandResult.runOffpay("cluster", "up", "--directory=" + directory.getPath()).requireSuccess();
    CommandResult.runOffpay("topology", "remove", "node-0", option).requireSuccess();
  }
}
