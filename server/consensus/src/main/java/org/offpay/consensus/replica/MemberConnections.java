package org.offpay.consensus.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.recovery.StateQuery;

/**
 * Keeps a connection open to every other member. A follower sends no requests, so its election
 * would otherwise start with TLS handshakes while the group has no leader. Thread-safe.
 */
final class MemberConnections {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Probe(long startNanos, CompletableFuture<Boolean> isUnreachable) {}

  private final GroupChannel channel;
  private final Map<Integer, Probe> probesByNodeId = new ConcurrentHashMap<>();
  private volatile boolean hasQuorum;

  MemberConnections(GroupChannel channel) {
    this.channel = channel;
  }

  /** Called periodically. Does not block. */
  void connectMembers(Members members) {
    long nowNanos = System.nanoTime();
    List<Integer> connectedIds = new ArrayList<>(List.of(channel.getNodeId()));
    for (int nodeId : members.getAllIds()) {
      if (nodeId == channel.getNodeId()) {
        continue;
      }
      Probe probe = probesByNodeId.get(nodeId);
      if (probe == null
          || (probe.isUnreachable().getNow(false)
              && nowNanos - probe.startNanos() >= RETRY_INTERVAL_NANOS)) {
        probesByNodeId.put(
            nodeId, new Probe(nowNanos, StateQuery.probeUnreachable(channel, nodeId)));
      } else if (!probe.isUnreachable().getNow(true)) {
        connectedIds.add(nodeId);
      }
    }
    hasQuorum = members.isQuorum(connectedIds);
  }

  /** Returns whether the connections reach enough members to win an election. */
  boolean hasQuorum() {
    return hasQuorum;
  }

  /** Every member connects to this one, so this notices each member's restart. */
  void handleDisconnect(Identity caller) {
    probesByNodeId.keySet().removeIf(nodeId -> caller.equals(Identity.ofNode(nodeId)));
  }
}
