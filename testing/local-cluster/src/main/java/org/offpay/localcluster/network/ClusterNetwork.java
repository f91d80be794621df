package org.offpay.localcluster.network;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.GatewayConfig;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.cluster.config.Topology.Node;

/**
 * Blocks or delays the traffic between the servers of a local cluster. That of clients and of the
 * operator is not affected.
 */
public final class ClusterNetwork implements Closeable {
  private final TcpProxies proxies = new TcpProxies();

  private ClusterNetwork() {}

  /** Configures every server, before it starts, to reach each node through a proxy. */
  public static ClusterNetwork installProxies(ClusterDirectory directory, PortAllocator ports)
      throws IOException {
    ClusterNetwork network = new ClusterNetwork();
    List<Node> nodes = directory.readTopology().nodes();
    for (ServerId client : directory.listServers()) {
      Map<Integer, Address> proxyAddresses = new TreeMap<>();
      for (Node node : nodes) {
        ServerId server = ServerId.ofNode(node.id());
        if (!server.equals(client)) {
          Address address = ports.allocatePorts(1);
          network.proxies.addProxy(client, server, address.port(), node.address().port());
          proxyAddresses.put(node.id(), address);
        }
      }
      writePeerAddresses(client, directory.getServerDirectory(client), proxyAddresses);
    }
    return network;
  }

  /** Blocks all traffic between {@code server} and the other servers. */
  public NetworkPartition isolateServer(ServerId server) {
    return blockTraffic(
        traffic -> traffic.sender().equals(server) || traffic.receiver().equals(server));
  }

  /** Cuts a node off from the gateways only, or a gateway from the nodes. */
  public NetworkPartition isolateFromOtherKind(ServerId server) {
    return blockTraffic(
        traffic ->
            traffic.sender().kind() != traffic.receiver().kind()
                && (traffic.sender().equals(server) || traffic.receiver().equals(server)));
  }

  /** Delays all that {@code server} sends to other servers. */
  public NetworkPartition delayTraffic(ServerId server, Duration delay) {
    return delayTraffic(traffic -> traffic.sender().equals(server), delay);
  }

  /** Delays the selected directions. */
  public NetworkPartition delayTraffic(Predicate<DirectedLink> selector, Duration delay) {
    return proxies.delayTraffic(selector, delay);
  }

  /** Blocks the selected directions. */
  public NetworkPartition blockTraffic(Predicate<DirectedLink> selector) {
    return proxies.blockTraffic(selector);
  }

  @Override
  public void close() {
    proxies.close();
  }

  private static void writePeerAddresses(
      ServerId server, Path directory, Map<Integer, Address> addresses) throws IOException {
    if (server.isNode()) {
      ConfigCodec.write(
          directory.resolve(FileNames.NODE_CONFIG),
          NodeConfig.read(directory).withPeerAddresses(addresses));
    } else {
      ConfigCodec.write(
          directory.resolve(FileNames.GATEWAY_CONFIG),
          GatewayConfig.read(directory).withPeerAddresses(addresses));
    }
  }
}
