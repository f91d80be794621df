package org.offpay.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;

/** What the servers of a cluster report about themselves, compared with its topology. */
public record ClusterStatus(
    long topologyVersion, List<ServerStatus> servers, List<ShardStatus> shards) {

  /**
   * One node or gateway.
   *
   * @param zone null for a gateway
   * @param problem null if the server is ready
   */
  public record ServerStatus(
      String name, Address address, @Nullable String zone, @Nullable String problem) {}

  /** Returns what keeps the cluster from full redundancy; empty if it is healthy. */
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
