package org.offpay.systemtests.operations;

import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.systemtests.support.TestCluster;

/** Replaces servers of a cluster of 3 nodes and 2 gateways, as the runbook says. */
final class ServerReplacer implements AutoCloseable {
  private final PortAllocator ports = new PortAllocator();
  private final TestCluster test;

  ServerReplacer(TestCluster test) {
    this.test = test;
  }

  void replaceDeadNode() throws IOException {
    test.getCluster().wipeDisk(ServerId.ofNode(0));
    test.runCommand(
        "topology", "add-node", ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString());
    startServer(ServerId.ofNode(3));
    test.runCommand("topology", "remove", "node-0");
  }

  void replaceGateway() throws IOException {
    test.runCommand(
        "topology",
        "add-gateway",
        ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString());
    startServer(ServerId.ofGateway(2));
    // It is refused while the spool holds packets.
    waitUntilAsserted(() -> test.runCommand("topology", "remove", "gateway-1"));
    test.getCluster().getServers().getProcess(ServerId.ofGateway(1)).stop();
  }

  @Override
  public void close() throws IOException {
    ports.close();
  }

  private void startServer(ServerId server) throws IOException {
    test.getCluster().startServer(server);
    test.getCluster().getServers().waitUntilReady(server);
  }
}
