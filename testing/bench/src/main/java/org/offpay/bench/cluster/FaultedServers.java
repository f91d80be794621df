package org.offpay.bench.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.offpay.admin.ServerId;
import org.offpay.bench.check.RunConditions.Outage;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.workload.Fault;
import org.offpay.cluster.config.Topology;

/** Which servers are under a fault or recovering from one, and the outages that this causes. */
final class FaultedServers {
  private final Topology topology;
  private final Set<ServerId> faulted = new HashSet<>();
  private final Set<ServerId> recovering = new HashSet<>();

  /** The servers whose latest fault only slows them, and so causes no outage. */
  private final Set<ServerId> slowed = new HashSet<>();

  private final List<Outage> outages = new ArrayList<>();
  private final Map<Integer, Long> outageStartMicrosByShard = new HashMap<>();

  FaultedServers(Topology topology) {
    this.topology = topology;
  }

  /** Takes the first candidates that no other fault holds; waits if necessary. */
  synchronized List<ServerId> acquireServers(List<ServerId> candidates, Fault fault)
      throws InterruptedException {
    while (true) {
      List<ServerId> servers =
          candidates.stream()
              .filter(server -> !faulted.contains(server))
              .limit(fault.count())
              .toList();
      if (servers.size() == fault.count()) {
        for (ServerId server : servers) {
          if (fault.action().isSlowdown() && isAvailable(server)) {
            slowed.add(server);
          } else {
            slowed.remove(server);
          }
        }
        faulted.addAll(servers);
        updateOutage();
        return servers;
      }
      wait();
    }
  }

  synchronized void markRecovering(ServerId server) {
    faulted.remove(server);
    recovering.add(server);
    notifyAll();
  }

  synchronized void markRecovered(ServerId server) {
    recovering.remove(server);
    updateOutage();
  }

  synchronized boolean isHealthy(ServerId server) {
    return !faulted.contains(server) && !recovering.contains(server);
  }

  private boolean isAvailable(ServerId server) {
    return isHealthy(server) || slowed.contains(server);
  }

  synchronized List<Outage> listOutages() {
    return List.copyOf(outages);
  }

  private void updateOutage() {
    long nowMicros = HistoryClock.getMicros();
    boolean hasGateway =
        topology.gateways().stream()
            .anyMatch(gateway -> isAvailable(ServerId.ofGateway(gateway.id())));
    for (Topology.Shard shard : topology.shards()) {
      if (hasGateway && hasHealthyMajority(shard)) {
        Long startMicros = outageStartMicrosByShard.remove(shard.id());
        if (startMicros != null) {
          outages.add(new Outage(shard.id(), startMicros, nowMicros));
        }
      } else {
        outageStartMicrosByShard.putIfAbsent(shard.id(), nowMicros);
      }
    }
  }

  private boolean hasHealthyMajority(Topology.Shard shard) {
    long healthyCount =
        shard.replicas().stream().map(ServerId::ofNode).filter(this::isAvailable).count();
    return healthyCount > shard.replicas().size() / 2;
  }
}
