package org.offpay.ledgerclient.shard;

import java.util.List;
import java.util.Optional;

/**
 * A node's own view of its replicas.
 *
 * @param topologyVersion the version of the topology document that the node has adopted
 * @param wallClockNanos when the node answered, since 1970; 0 from release 0.5.0
 */
public record NodeStatus(
    int nodeId, long topologyVersion, List<ReplicaStatus> replicas, long wallClockNanos) {
  public Optional<ReplicaStatus> findReplica(int shard) {
    return replicas.stream().filter(replica -> replica.shard() == shard).findFirst();
  }

  public boolean leadsShard(int shard) {
    return findReplica(shard).filter(replica -> replica.role() == ReplicaRole.LEADER).isPresent();
  }
}
