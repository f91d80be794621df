package org.offpay.admin;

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
 * @param zoneRisks one line for each zone whose loss would stop shards
 */
public record ClusterStatus(
    long topologyVersion,
    List<ServerStatus> servers,
    List<ShardStatus> shards,
    List<String> zoneRisks) {

  /**
   * One node or gateway.
   *
   * @param zone null for a gateway without one
   * @param problem null if the server is ready
   */
  public record ServerStatus(
      String name, Address address, @Nullable String zone, @Nullable String problem) {}

  static List<String> describeZoneRisks(Topology topology, List<ShardStatus> shards) {
    Map<String, List<Integer>> misplacedIdsByZone = new TreeMap<>();
    Map<String, List<Integer>> degradedIdsByZone = new TreeMap<>();
    for (Topology.Shard shard : topology.shards()) {
      Zones.findMajorityZone(topology, shard)
          .ifPresent(zone -> addShard(misplacedIdsByZone, zone, shard.id()));
    }
    for (ShardStatus shard : shards) {
      int shardId = shard.placement().id();
      shard.listCriticalZones(topology).stream()
          .filter(zone -> !misplacedIdsByZone.getOrDefault(zone, List.of()).contains(shardId))
          .forEach(zone -> addShard(degradedIdsByZone, zone, shardId));
    }
    List<String> risks = new ArrayList<>();
    misplacedIdsByZone.forEach(
        (zone, shardIds) ->
            risks.add(
                "the loss of zone %s would stop shards %s: they need running nodes in three zones, and healing or 'offpay topology rebalance'"
                    .formatted(zone, shardIds)));
    degradedIdsByZone.forEach(
        (zone, shardIds) ->
            risks.add(
                "the loss of zone %s would stop shards %s, until their other replicas are current"
                    .formatted(zone, shardIds)));
    return risks;
  }

  private static void addShard(Map<String, List<Integer>> idsByZone, String zone, int shardId) {
    idsByZone.computeIfAbsent(zone, unused -> new ArrayList<>()).add(shardId);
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
