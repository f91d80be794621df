package org.offpay.consensus.replica;

import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.leader.LoadExchange;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.consensus.recovery.RecoveryRecords;

/**
 * The network, clock and disk that the replicas of a node share.
 *
 * @param recordDirectory creates the directory of the recovery records; it gives null on a machine
 *     without tmpfs
 * @param relayedGatewayShare the share of the gateways that reach this node only through a relay
 * @param gatewayRoundTripMillis that of most gateways to this node, if they report one
 */
public record HostEnvironment(
    int nodeId,
    PeerNetwork network,
    MemberClocks clocks,
    Disk disk,
    Supplier<@Nullable Path> recordDirectory,
    DoubleSupplier relayedGatewayShare,
    Supplier<OptionalLong> gatewayRoundTripMillis,
    LoadExchange loadExchange) {
  public HostEnvironment(
      int nodeId,
      PeerNetwork network,
      MemberClocks clocks,
      Disk disk,
      Supplier<@Nullable Path> recordDirectory,
      DoubleSupplier relayedGatewayShare,
      Supplier<OptionalLong> gatewayRoundTripMillis) {
    this(
        nodeId,
        network,
        clocks,
        disk,
        recordDirectory,
        relayedGatewayShare,
        gatewayRoundTripMillis,
        new LoadExchange(nodeId, network, clocks));
  }

  @Nullable Path getRecordFile(int groupId) {
    Path directory = recordDirectory.get();
    return directory == null ? null : RecoveryRecords.getRecordFile(directory, nodeId, groupId);
  }
}
