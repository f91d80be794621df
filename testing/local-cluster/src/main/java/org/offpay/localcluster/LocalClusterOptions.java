package org.offpay.localcluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ShardPlacement;
import org.offpay.ledger.api.Limits;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.CpuList;
import org.offpay.localcluster.process.MachineCapacity;

/**
 * The size of a cluster on this machine. Everything else has its production default.
 *
 * @param capacity the share of the machine that the servers divide between them
 * @param partitionable whether servers connect through proxies, which partitions and delays need
 * @param slowDisks whether servers load the agent that can delay their fsyncs
 */
public record LocalClusterOptions(
    int nodeCount,
    int gatewayCount,
    MachineCapacity capacity,
    boolean partitionable,
    boolean slowDisks,
    boolean warmedUp) {
  private static final int MAX_SERVER_COUNT = 64;

  public LocalClusterOptions {
    Limits.requireRange("node count", nodeCount, 1, MAX_SERVER_COUNT);
    Limits.requireRange("gateway count", gatewayCount, 1, MAX_SERVER_COUNT);
  }

  public LocalClusterOptions(int nodeCount, int gatewayCount) {
    this(nodeCount, gatewayCount, MachineCapacity.detect(), false, false, false);
  }

  /** Pins the servers to CPUs given as for {@code taskset --cpu-list}. */
  public LocalClusterOptions withCpus(String cpuList) {
    CpuList cpus = CpuList.parse(cpuList);
    MachineCapacity pinned =
        new MachineCapacity(cpus.cpuCount(), capacity.memoryMib(), Optional.of(cpus));
    return new LocalClusterOptions(
        nodeCount, gatewayCount, pinned, partitionable, slowDisks, warmedUp);
  }

  /** Sizes the servers' thread pools for at most {@code cpuCount} CPUs, without pinning them. */
  public LocalClusterOptions withMaxCpuCount(int cpuCount) {
    MachineCapacity limited =
        new MachineCapacity(
            Math.min(cpuCount, capacity.cpuCount()), capacity.memoryMib(), capacity.pinnedCpus());
    return new LocalClusterOptions(
        nodeCount, gatewayCount, limited, partitionable, slowDisks, warmedUp);
  }

  public LocalClusterOptions withPartitionSupport() {
    return new LocalClusterOptions(nodeCount, gatewayCount, capacity, true, slowDisks, warmedUp);
  }

  public LocalClusterOptions withSlowDiskSupport() {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, capacity, partitionable, true, warmedUp);
  }

  /** Lets the servers warm up as in production, which takes a gateway about 20 s of CPU. */
  public LocalClusterOptions withWarmUp() {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, capacity, partitionable, slowDisks, true);
  }

  /** Returns a layout on free loopback ports, with one shard for each node. */
  public ClusterLayout createLayout(PortAllocator ports) throws IOException {
    return new ClusterLayout(
        allocateAddresses(ports, nodeCount, ClusterLayout.NODE_PORT_COUNT),
        allocateAddresses(ports, gatewayCount, ClusterLayout.GATEWAY_PORT_COUNT),
        nodeCount,
        ShardPlacement.DEFAULT_REPLICA_COUNT);
  }

  private static List<String> allocateAddresses(PortAllocator ports, int serverCount, int portCount)
      throws IOException {
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < serverCount) {
      addresses.add(ports.allocatePorts(portCount).toString());
    }
    return addresses;
  }
}
