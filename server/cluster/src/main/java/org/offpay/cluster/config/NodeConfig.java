package org.offpay.cluster.config;

import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of one node process.
 *
 * @param clusterId random and the same on all nodes; it separates clusters that share a machine
 * @param listenAddress where the mutual TLS port binds; peers use the address in the topology
 * @param peerAddresses by node id, addresses that this process uses instead of the topology's
 */
public record NodeConfig(
    String clusterId,
    int nodeId,
    Address listenAddress,
    Address monitoringAddress,
    Map<Integer, Address> peerAddresses) {
  public static NodeConfig read(Path directory) {
    return ConfigCodec.read(directory.resolve(FileNames.NODE_CONFIG), NodeConfig.class);
  }

  public NodeConfig withPeerAddresses(Map<Integer, Address> addresses) {
    return new NodeConfig(clusterId, nodeId, listenAddress, monitoringAddress, addresses);
  }
}
