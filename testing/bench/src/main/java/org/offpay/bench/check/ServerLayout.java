package org.offpay.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.offpay.admin.ServerId;
import org.offpay.bench.check.RunConditions.Downtime;
import org.offpay.bench.check.RunConditions.GatewayFault;
import org.offpay.bench.check.RunConditions.Outage;
import org.offpay.bench.check.RunConditions.ReplicaFault;
import org.offpay.bench.workload.Fault;
import org.offpay.cluster.config.Topology;

/**
 * Which servers a payment depends on, and so which periods a set of faults excuses.
 *
 * @param gatewayIds the public gateways, by their index in a history
 * @param shardReplicas the node ids of each shard
 */
public record ServerLayout(List<Integer> gatewayIds, List<List<Integer>> shardReplicas) {
  /** A majority replaces a failed leader within this time. */
  private static final long ELECTION_TIMEOUT_MICROS = 10_000_000;

  /** One server's fault, which ends at {@code undoMicros}. It is ready at {@code endMicros}. */
  public record ServerFault(
      ServerId server, Fault.Action action, long startMicros, long undoMicros, long endMicros) {}

  public static ServerLayout of(Topology topology) {
    return new ServerLayout(
        topology.gateways().stream()
            .filter(Topology.Gateway::servesPublicApi)
            .map(Topology.Gateway::id)
            .toList(),
        topology.shards().stream().map(Topology.Shard::replicas).toList());
  }

  /**
   * Returns the faults of replicas and public gateways, and the outages. A slowdown counts only for
   * a replica.
   */
  public List<Downtime> listDowntimes(List<ServerFault> allFaults) {
    List<ServerFault> faults =
        allFaults.stream().filter(fault -> !fault.action().isSlowdown()).toList();
    List<Downtime> downtimes = new ArrayList<>();
    for (ServerFault fault : faults) {
      int gateway = fault.server().isNode() ? -1 : gatewayIds.indexOf(fault.server().index());
      if (gateway >= 0) {
        downtimes.add(
            new GatewayFault(
                gateway,
                fault.action(),
                fault.startMicros(),
                fault.undoMicros(),
                fault.endMicros()));
      }
    }
    long[] changeMicros =
        faults.stream()
            .flatMapToLong(fault -> LongStream.of(fault.startMicros(), fault.endMicros()))
            .sorted()
            .distinct()
            .toArray();
    for (int index = 0; index + 1 < changeMicros.length; index++) {
      long micros = changeMicros[index];
      Set<ServerId> downServers =
          faults.stream()
              .filter(fault -> fault.startMicros() <= micros && micros < fault.endMicros())
              .map(ServerFault::server)
              .collect(Collectors.toSet());
      for (int shard = 0; shard < shardReplicas.size(); shard++) {
        if (!isAvailable(shard, downServers)) {
          downtimes.add(new Outage(shard, micros, changeMicros[index + 1]));
        }
      }
    }
    for (ServerFault fault : allFaults) {
      for (int shard = 0; shard < shardReplicas.size(); shard++) {
        if (fault.server().isNode() && shardReplicas.get(shard).contains(fault.server().index())) {
          downtimes.add(createReplicaFault(shard, fault, downtimes));
        }
      }
    }
    return downtimes;
  }

  /** Only a slowdown or an outage delays expiry for longer than an election. */
  private static ReplicaFault createReplicaFault(
      int shard, ServerFault fault, List<Downtime> downtimes) {
    boolean isOutage =
        downtimes.stream()
            .anyMatch(
                downtime ->
                    downtime instanceof Outage outage
                        && outage.shard() == shard
                        && outage.startMicros() < fault.endMicros()
                        && fault.startMicros() < outage.endMicros());
    long endMicros =
        isOutage || fault.action().isSlowdown()
            ? fault.endMicros()
            : Math.min(fault.endMicros(), fault.startMicros() + ELECTION_TIMEOUT_MICROS);
    return new ReplicaFault(shard, fault.startMicros(), endMicros);
  }

  private boolean isAvailable(int shard, Set<ServerId> downServers) {
    List<Integer> replicas = shardReplicas.get(shard);
    long upCount =
        replicas.stream().filter(id -> !downServers.contains(ServerId.ofNode(id))).count();
    return upCount > replicas.size() / 2
        && gatewayIds.stream().anyMatch(id -> !downServers.contains(ServerId.ofGateway(id)));
  }
}
