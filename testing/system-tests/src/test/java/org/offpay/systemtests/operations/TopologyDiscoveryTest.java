package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.GatewayConfig;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.TestCluster;

/** Starts with one node, so that replacing it moves every replica of shard 0. */
class TopologyDiscoveryTest {
  private static final ServerId OLD_NODE = ServerId.ofNode(0);
  private static final ServerId NEW_NODE = ServerId.ofNode(1);
  private static final ServerId GATEWAY = ServerId.ofGateway(0);

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @AutoClose private final PortAllocator ports = new PortAllocator();
  private LocalCluster cluster;
  private SamplePayment payment;

  @BeforeEach
  void createPayment() throws IOException {
    cluster = test.getCluster();
    payment = test.createPayer(0).createPayment(0, test.createWallet(0), 100);
  }

  @Test
  void start_shardZeroMovedMeanwhile_learnsTheTopologyFromAnotherKnownNode() throws IOException {
    addNewNode();
    Path cacheFile =
        FileNames.getDocumentCacheFile(cluster.getDataDirectory(GATEWAY), Topology.DOCUMENT_NAME);
    waitUntilAsserted(() -> assertThat(cacheFile).exists());
    cluster.killServer(GATEWAY);
    removeOldNode();

    assertRestartedGatewaySettles();
  }

  @Test
  void start_everyKnownNodeRemoved_learnsTheTopologyFromAPeerAddress() throws IOException {
    cluster.killServer(GATEWAY);
    Address newAddress = addNewNode();
    removeOldNode();
    Path directory = cluster.getDirectory().getServerDirectory(GATEWAY);
    ConfigCodec.write(
        directory.resolve(FileNames.GATEWAY_CONFIG),
        GatewayConfig.read(directory).withPeerAddresses(Map.of(NEW_NODE.index(), newAddress)));

    assertRestartedGatewaySettles();
  }

  @Test
  void start_firstNodeHasAnEmptyDisk_recoversFromTheNodeAddedSince() throws IOException {
    addNewNode();
    test.runCommand("topology", "rebalance");
    Verdict receipt = test.settlePayment(payment);
    cluster.powerOffNode(OLD_NODE);
    cluster.wipeDisk(OLD_NODE);
    cluster.wipeDisk(GATEWAY);

    cluster.getServers().startAll();

    assertThat(test.uploadPayment(payment)).isEqualTo(receipt);
  }

  private Address addNewNode() throws IOException {
    Address address = ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT);
    test.runCommand("topology", "add-node", address.toString());
    cluster.startServer(NEW_NODE);
    cluster.getServers().waitUntilReady(NEW_NODE);
    return address;
  }

  private void removeOldNode() throws IOException {
    test.runCommand("topology", "remove", OLD_NODE.toString());
    cluster.wipeDisk(OLD_NODE);
  }

  private void assertRestartedGatewaySettles() throws IOException {
    cluster.getServers().startAll();
    test.settlePayment(payment);
  }
}
