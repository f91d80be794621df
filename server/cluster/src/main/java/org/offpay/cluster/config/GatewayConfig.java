package org.offpay.cluster.config;

import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of one gateway process.
 *
 * @param publicListenAddress where the API for phones binds
 * @param bankListenAddress where the API that requires a client certificate binds
 * @param peerAddresses by node id, addresses that this process uses instead of the topology's
 */
public record GatewayConfig(
    int gatewayId,
    Address publicListenAddress,
    Address bankListenAddress,
    Address monitoringAddress,
    Map<Integer, Address> peerAddresses) {
  public static GatewayConfig read(Path directory) {
    return ConfigCodec.read(directory.resolve(FileNames.GATEWAY_CONFIG), GatewayConfig.class);
  }

  public GatewayConfig withPeerAddresses(Map<Integer, Address> addresses) {
    return new GatewayConfig(
        gatewayId, publicListenAddress, bankListenAddress, monitoringAddress, addresses);
  }
}
