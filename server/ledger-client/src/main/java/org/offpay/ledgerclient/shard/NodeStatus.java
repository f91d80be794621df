package org.offpay.ledgerclient.shard;

import java.util.List;
import java.util.Optional;

/**
 * A node's own view of its replicas.
 *
 * @param topologyVersion the version of the topology document that the node has adopted
 */
public record NodeStatus(int nodeId, long topologyVersion, List<ReplicaStatus> replicas) {
  public Optional<ReplicaStatus> findReplica(int shard) {
    return replicas.stream().filter(replica -> replica.shard() == shard).findFirst();
  }

  public boolean leadsShard(int shard) {
    return findReplica(shard).filter(replica -> replica.role() == ReplicaRole.LEADER).isPresent();
  }
}
