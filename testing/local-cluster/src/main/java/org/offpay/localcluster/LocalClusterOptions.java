package org.offpay.localcluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.ledger.api.Limits;
import org.offpay.ledgerclient.placement.ShardPlacement;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.CpuList;
import org.offpay.localcluster.process.MachineCapacity;

/**
 * The size of a cluster on this machine. Everything else has its production default.
 *
 * @param siteCount the zones, over which the servers of each kind are spread in turn
 * @param capacity the share of the machine that the servers divide between them
 * @param partitionable whether servers connect through proxies, which partitions and delays need
 * @param slowDisks whether servers load the agent that can delay their fsyncs
 */
public record LocalClusterOptions(
    int nodeCount,
    int gatewayCount,
    int shardCount,
    int siteCount,
    MachineCapacity capacity,
    boolean partitionable,
    boolean slowDisks,
    boolean warmedUp) {
  private static final int MAX_SERVER_COUNT = 64;

  public LocalClusterOptions {
    Limits.requireRange("node count", nodeCount, 1, MAX_SERVER_COUNT);
    Limits.requireRange("gateway count", gatewayCount, 1, MAX_SERVER_COUNT);
    Limits.requireRange("shard count", shardCount, 1, Limits.MAX_SHARD_COUNT);
    Limits.requireRange("site count", siteCount, 1, nodeCount);
  }

  /** Describes one site, with one shard for each node. */
  public LocalClusterOptions(int nodeCount, int gatewayCount) {
    this(nodeCount, gatewayCount, nodeCount, 1, MachineCapacity.detect(), false, false, false);
  }

  public LocalClusterOptions withShardCount(int count) {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, count, siteCount, capacity, partitionable, slowDisks, warmedUp);
  }

  public LocalClusterOptions withSiteCount(int count) {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, shardCount, count, capacity, partitionable, slowDisks, warmedUp);
  }

  /** Pins the servers to CPUs given as for {@code taskset --cpu-list}. */
  public LocalClusterOptions withCpus(String cpuList) {
    CpuList cpus = CpuList.parse(cpuList);
    MachineCapacity pinned =
        new MachineCapacity(cpus.cpuCount(), capacity.memoryMib(), Optional.of(cpus));
    return new LocalClusterOptions(
        nodeCount, gatewayCount, shardCount, siteCount, pinned, partitionable, slowDisks, warmedUp);
  }

  /** Sizes the servers' thread pools for at most {@code cpuCount} CPUs, without pinning them. */
  public LocalClusterOptions withMaxCpuCount(int cpuCount) {
    MachineCapacity limited =
        new MachineCapacity(
            Math.min(cpuCount, capacity.cpuCount()), capacity.memoryMib(), capacity.pinnedCpus());
    return new LocalClusterOptions(
        nodeCount,
        gatewayCount,
        shardCount,
        siteCount,
        limited,
        partitionable,
        slowDisks,
        warmedUp);
  }

  public LocalClusterOptions withPartitionSupport() {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, shardCount, siteCount, capacity, true, slowDisks, warmedUp);
  }

  public LocalClusterOptions withSlowDiskSupport() {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, shardCount, siteCount, capacity, partitionable, true, warmedUp);
  }

  /** Lets the servers warm up as in production, which takes a gateway about 20 s of CPU. */
  public LocalClusterOptions withWarmUp() {
    return new LocalClusterOptions(
        nodeCount, gatewayCount, shardCount, siteCount, capacity, partitionable, slowDisks, true);
  }

  /** Returns the index of the zone of {@code server}. */
  public int getSite(ServerId server) {
    return server.index() % siteCount;
  }

  /** Returns a layout on free loopback ports. */
  public ClusterLayout createLayout(PortAllocator ports) throws IOException {
    return new ClusterLayout(
        appendZones(allocateAddresses(ports, nodeCount, ClusterLayout.NODE_PORT_COUNT)),
        appendZones(allocateAddresses(ports, gatewayCount, ClusterLayout.GATEWAY_PORT_COUNT)),
        shardCount,
        ShardPlacement.DEFAULT_REPLICA_COUNT);
  }

  private List<String> appendZones(List<String> addresses) {
    return siteCount == 1
        ? addresses
        : IntStream.range(0, addresses.size())
            .mapToObj(index -> addresses.get(index) + "@site-" + index % siteCount)
            .toList();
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
