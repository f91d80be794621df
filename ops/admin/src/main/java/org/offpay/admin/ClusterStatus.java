package org.offpay.admin;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Zones;
import org.offpay.ledgerclient.placement.ShardStatus;

/**
 * What the servers of a cluster report about themselves, compared with its topology.
 *
 * @param zoneRisks one line for each zone whose loss would stop shards as they are placed
 * @param liveZoneRisks the same for further shards, as a consequence of replicas that are down
 */
public record ClusterStatus(
    long topologyVersion,
    List<ServerStatus> servers,
    List<ShardStatus> shards,
    List<String> zoneRisks,
    List<String> liveZoneRisks) {

  /**
   * One node or gateway.
   *
   * @param zone null for a gateway without one
   * @param problem null if the server is ready
   */
  public record ServerStatus(
      String name, Address address, @Nullable String zone, @Nullable String problem) {}

  static List<String> describeZoneRisks(Topology topology) {
    return describeZones(
        topology.shards().stream()
            .collect(toMap(Topology.Shard::id, shard -> listMajorityZones(topology, shard))),
        ": they need running nodes in three zones, and healing or 'offpay topology rebalance'");
  }

  static List<String> describeLiveZoneRisks(Topology topology, List<ShardStatus> shards) {
    Map<Integer, List<String>> zonesByShardId = new TreeMap<>();
    for (ShardStatus shard : shards) {
      List<String> zones = new ArrayList<>(shard.listCriticalZones(topology));
      zones.removeAll(listMajorityZones(topology, shard.placement()));
      zonesByShardId.put(shard.placement().id(), zones);
    }
    return describeZones(zonesByShardId, ", until their other replicas are current");
  }

  private static List<String> listMajorityZones(Topology topology, Topology.Shard shard) {
    return Zones.listCriticalZones(topology, shard.replicas().size(), shard.replicas());
  }

  private static List<String> describeZones(
      Map<Integer, List<String>> zonesByShardId, String suffix) {
    Map<String, Set<Integer>> shardIdsByZone = new TreeMap<>();
    zonesByShardId.forEach(
        (shardId, zones) ->
            zones.forEach(
                zone -> shardIdsByZone.computeIfAbsent(zone, key -> new TreeSet<>()).add(shardId)));
    return shardIdsByZone.entrySet().stream()
        .map(
            zone ->
                "the loss of zone %s would stop shards %s%s"
                    .formatted(zone.getKey(), zone.getValue(), suffix))
        .toList();
  }

  /** Returns the problems, and then the zone risks, which waiting does not end. */
  public List<String> listProblemsAndRisks() {
    return Stream.concat(listProblems().stream(), zoneRisks.stream()).toList();
  }

  /** Returns what keeps the placed replicas from full redundancy; empty if they are healthy. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (ServerStatus server : servers) {
      if (server.problem() != null) {
        problems.add(server.name() + ": " + server.problem());
      }
    }
    Set<Integer> silentNodeIds = findSilentNodes();
    Set<Integer> readySilentNodeIds = new TreeSet<>();
    for (int nodeId : silentNodeIds) {
      String name = ServerId.ofNode(nodeId).toString();
      if (servers.stream()
          .noneMatch(server -> server.name().equals(name) && server.problem() != null)) {
        readySilentNodeIds.add(nodeId);
        problems.add(
            "no report from "
                + name
                + ", which is ready; check the network, and that this machine's certificate is not revoked or expired");
      }
    }
    shards.forEach(shard -> problems.addAll(shard.listProblems(silentNodeIds, readySilentNodeIds)));
    return problems;
  }

  /** Returns the nodes that report none of their replicas. Each counts as one problem. */
  private Set<Integer> findSilentNodes() {
    Set<Integer> nodeIds = new TreeSet<>();
    shards.forEach(shard -> nodeIds.addAll(shard.placement().replicas()));
    shards.forEach(shard -> nodeIds.removeAll(shard.replicas().keySet()));
    return nodeIds;
  }
}
