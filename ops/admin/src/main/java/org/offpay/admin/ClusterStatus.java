package org.offpay.admin;

import java.util.ArrayList;
import java.util.List;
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
    shards.forEach(shard -> problems.addAll(shard.listProblems()));
    return problems;
  }
}
