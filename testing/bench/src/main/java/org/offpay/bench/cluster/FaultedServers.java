package org.offpay.bench.cluster;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.offpay.admin.ServerId;

/** Which servers are under a fault or recovering from one. */
final class FaultedServers {
  private final Set<ServerId> faulted = new HashSet<>();
  private final Set<ServerId> recovering = new HashSet<>();

  /** Takes the first {@code count} groups of which no other fault holds a server, or waits. */
  synchronized List<ServerId> acquireServers(List<List<ServerId>> candidates, int count)
      throws InterruptedException {
    while (true) {
      List<List<ServerId>> groups =
          candidates.stream()
              .filter(group -> Collections.disjoint(group, faulted))
              .limit(count)
              .toList();
      if (groups.size() == count) {
        groups.forEach(faulted::addAll);
        return groups.stream().flatMap(List::stream).toList();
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
  }

  synchronized boolean isHealthy(ServerId server) {
    return !faulted.contains(server) && !recovering.contains(server);
  }
}
